# Whose word lets history leave the disks

A segment may leave the disks only while the folder that has its copy still follows. The shard knew only that some follower had once had it.

| Option | Why it lost or won |
|---|---|
| Forget all copies when a follower is retired | A folder can be lost long before it is retired, while a second follower runs. |
| A word that the follower repeats, and that lasts seconds | It needs no new command. But a drop can wait minutes for its turn, so words would lapse under load. |
| Note the folder's number | Copies of a folder share it, so an older copy would pass for the original. |
| Note the follower's run, which we chose | A run is one process on one folder, and nodes already know which runs are alive. |

A follower that restarts must read the waiting segments again, which are one or two days of history. A second follower takes over a word only when the leader says that the first no longer counts, so two never take turns.
