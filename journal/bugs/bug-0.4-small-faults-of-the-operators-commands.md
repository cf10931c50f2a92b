# Eight small faults of the operator's commands

**Found by** a model that tested the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A copy of a folder of 0.4.0 restored without `--missed`, and `seq`s were used again. | A roster with no place counted as proven. | It counts as a copy unless its files' times show that a command wrote it there. | `a_copy_of_a_folder_that_0_4_0_wrote` |
| `invite` left `cluster.json` stale. | It asked the nodes and saved nothing. | It surveys as `status` does. | `an_invitation_notes_that_a_restore` |
| A restore that was given up stopped `invite` and `token` in any later outage. | They ignored its cancellation. | All ask `Roster::awaits_restore`. | The same |
| `retire-backup` could not be repeated on the follower's machine. | It needed a listed follower. | A folder of this cluster that no node lists is accepted, and marked. | `one_dead_follower_of_two` |
| `status` exited 0 with one dead follower of two. | It judged only the best. | Any silent follower is a fault. | The same |
| The metrics showed only the best follower, and no lag on files. | There were none for the others. | `backup_silent_followers`, `backup_slowest_seconds` and `backup_files_behind`, with alerts | The same, `does_not_hide_one_that_runs` and `a_follower_that_lacks_an_unreadable` |
| `copy-backup` failed on a backup of 0.2.0. | It copied a log that such a backup lacks. | It passes that over. | `a_backup_of_0_2_0_is_copied` |
| `verify` called a backup whole that left a bucket out. | It did not look at such a backup's messages. | It counts `pieces_left_out`, and says so. It exits 4, unless `--skip-bucket` says that this is meant. | `verify_passes_a_backup_without_its_bucket` |
| A `dev` that was killed while it founded never started in that folder again. | Its own keys passed for another's. | It lists the folders that it is about to make, and the next try deletes those. | `a_founding_that_was_cut_short` |

Asking every folder of an earlier release for `--missed` would be simpler, but would stop restore scripts that were written for those releases.
A slow copy passed for the original if it made the authority's key, the roster and `cluster.json` in that order. Now a roster that is dated before its own making shows a copy too, as does any key that was made after it.
`a_slow_copy_of_an_old_folder_is_known_by` shows both. A slow copy that keeps no times, and makes those two files last, still passes.

**Cost.** `verify` and `restore` read a backup without files once more.
