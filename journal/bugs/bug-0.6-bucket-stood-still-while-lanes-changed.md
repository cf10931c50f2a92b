# A backup in a bucket stood still while lanes changed

- **Found by:** a model that tested lanes.
- **How it showed:** A restore lacked 597 of 1,500 saved messages.
- **Cause:** A node with two replicas of a shard fed both to one backlog, and took whichever answered last.
- **Fix:** The writes of each replica are kept apart. Reads go to the one that leads, and only a leader that hears a majority says that it lacks a head.
- **Cost:** The second replica's last 15 s stay in memory.
- **Test:** `the_backup_keeps_up_while_a_node_has_a_shard_in_two_lanes`. It was written after the fix, and was not run on the old code. The finder's script failed before, and holds now.
