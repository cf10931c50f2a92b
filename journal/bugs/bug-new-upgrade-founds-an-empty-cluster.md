# Nodes with no disks at their first start after the upgrade founded an empty cluster

## How it showed
An independent model tester found it, on real processes. The data folders of a cluster from 0.2.0 were not mounted when 0.3.0 first started. The nodes founded a new cluster, and called messages saved that were gone once the disks were back.
One new disk was enough, if the cluster had been founded with that one node and it started first.

## The cause
It is a form of [bug 7](bug-07-second-founding.md). A node knows that it has been in a cluster by a note beside its settings, and 0.2.0 wrote none.

## The fix
Settings from 0.2.0, which have no `joined_at`, count as that note. Those of a restore are left out, since such a node founds only from its backup.

## The test
`a_folder_from_0_2_0_founds_nothing_although_its_data_folder_is_empty`.

## What it cost
A cluster that was set up with 0.2.0 and never ran can't be founded from those folders. Its nodes have to join again in new folders, with `--found`.

## Attempts to break it
An independent model tester found that `node join --found` on such a folder exited 0 and did nothing. It now fails, and says what to do. Renewing a token during the upgrade still worked.

Another found, on real processes, that leaving out the folders of a restore left a gap. If such a machine repeated its `node join --backup` at each start, and its disk was not mounted, the backup was loaded again and a second cluster was founded from it.
A repeated join now loads no backup into a folder that 0.2.0 set up, and says so. The node then waits for its disk. `a_folder_that_0_2_0_restored_does_not_load_its_backup_again` shows it.
The cost is that a node which 0.2.0 restored, and which lost its data before its cluster ever ran, has to join again in a new folder.
