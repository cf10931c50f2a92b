# Old disks served although a backup followed

**Found by** a model that tested backups, and one that checked the known issues. With all machines put back to snapshots, messages were saved if a stale follower spoke before the current one, if the
follower was over 8 s late, or if the snapshots were from before a restore.

**Cause.** Nodes stored only that some backup had followed, so any folder's word, or a timer, ended their wait. And they ignored a marker of any other era, even a later one.

**Fix.** Each node stores a list of followers, and a replica that too few can vouch for waits for all of them. A backup of a later era bars the node.

## Options

- *The list in the cluster's map.* It could not be changed during the wait, since the map's group waits too. So nodes pass it on themselves, and the higher count of changes wins.
- *Listing a follower by its markers.* Peers repeat those of dead runs, which would undo a retirement. Only its own fetch lists it.
- *Knowing it by `Reader::folder`.* That changes when its machine reboots, so a power cut would never heal. The catalog's number alone lets a stale copy speak for its original, and inode numbers
  are not stable on every file system. The number and the path are used together.
- *Retiring only by command.* A model that tested the fix emptied a follower's folder and ran it again, and the next power cut waited for the folder that was gone. A new folder's first cut now retires
  others at its path. Another found that this missed a folder which a single backup had begun, since it was listed before its run's first cut. Each node now does it once for each folder that it hears, when all shards
  have leaders: `a_folder_that_a_single_backup_began_retires_the_one_at_its_path`.

**Tests.** The last two of `witness.rs` in the simulator, and `a_backup_of_a_restored_cluster_stops_a_node_from_before_it`.

**Cost.** After a power cut, service waits for every listed follower or for `cluster retire-backup`, and always for 1 s, in which a follower that is newer than the disks can speak. With one replica, every reboot is such a cut.

## Disks from before the first follower

They look exactly like those of a cluster that has none, so they served until it reached them. Each node now keeps a copy of the list in its own folder, outside the data, and merges the two at a start.
One node whose folder was not put back is enough, since it tells the rest. `disks_from_before_the_first_follower_wait_for_it_when_it_is_late` was expected to fail until then. It costs one small file, written on a thread of its own when the list changes.

**What no design closes** is every node's *whole folder* being put back to before the first follower, while that is silent. Take the moment of those snapshots, cut the power, and never start a follower. All nodes, and every device that has been away since, hold the same bytes in both runs.

| Answer in both runs | Why not |
|---|---|
| Wait for a follower by default. | A cluster with none would need a person after every power cut, and one of a single node after every reboot. |
| Name the follower at `cluster init`. | It helps only those who know its folder then, and they can as well start it before taking a snapshot. |
| Devices carry the list. | In the case that showed the bug, both the sender and the removed device had been away since before the follower began. |

`limit_whole_machines_that_are_all_from_before_the_first_follower_wait_for_it` shows it.
