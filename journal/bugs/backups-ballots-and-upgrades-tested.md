# A model's test of backups, ballots and upgrades

A model that wrote none of this code drove real processes through the command line. The machine had 32 cores and a load of 50 to 150.

## The outside checks
These ran side by side, on a release build of `32ed53f`. No judged run was repeated.

Of 142 scripted cases, 132 held, in 8 minutes. Eight failed, all for known stalls and costs: three on connections, three on verdicts about nodes, a removal behind a backlog,
and a phone's round trips. Two were not judged, first for want of `nft` and then of the lab's program.

The promise checker ran with all its faults. Its amended copy adds a rollback beside a follower, and mends two faults of its own that the table names.

| Checker | Nodes | Seed | Minutes | Saved sends | Broken |
|---|---|---|---|---|---|
| Amended | 3 | 81413 | 13 | 39,166 | Nothing |
| Amended | 5 | 81415 | 10 | 28,267 | Nothing. P9 was not exercised. |
| Original | 3 | 81403 | 21 | 93,679 | P4 and P10, since the checker took "already has 12 devices" for a link. Edits, since it does not know that a returning member gets those that it missed. One `seq`, as below. |
| Original | 5 | 81405 | 17 | 66,494 | Edits, for the same reason. P4, by the slow rebuild below. |

The amended judge finds no wrong edit in either record. One send was shown just before a restore, lost, and saved again under a new `seq`. That is a [stated limit](../../docs/promises.md#assumptions).

## What was found and fixed
| Fault | Cause | Test |
|---|---|---|
| A conversation that waited for an update stayed stopped for good, even after the update, if a restore lost the newer entry. | A rewind forgot the stop in memory, and the next start read it from the disk. | `a_stop_outlasts_a_restore_only_if_its_entry_does` |
| Two devices that were rebuilt while two nodes were frozen took 48 and 52 s. Others took 3 to 7 s. | See below. | `a_rebuilt_device_does_not_ask_for_cuts_that_only_wait_behind_a_hint` |
| A follower died without a word at SIGHUP, which a closing terminal sends. | Only nodes ignored it. | `a_follower_takes_a_new_disk_and_ends_at_a_signal_and_then_the_status_fails` |
| Just after a follower's `ready`, `cluster status` said that it was behind or had stopped. | Nodes hear of a cut only with the next marker. | `a_follower_is_ready_only_once_the_nodes_report_that_it_keeps_up` |
| A removal that fell due was made, and shown, twice. | A sync and the background each finished it. | `a_removal_that_falls_due_as_its_device_starts_and_syncs_is_made_once` |
| Sign-ups timed out on a cluster that waited for `cluster wait`, and no log said why. | Only the status had that line, and asking for it founds the cluster. | `a_founder_logs_that_it_waits_for_the_operator` |
| A single backup into a stopped follower's folder accepted a fork and exited 0. A later follower stopped nothing, and a removed device read new mail. | [Only a follower was a witness](../decisions/backup-as-witness.md#single-backups). | `a_single_backup_that_finds_a_fork_fails_and_stops_the_shards`, `a_single_backup_stops_every_forked_shard_and_accepts_no_loss_by_itself` |
| While an account's own chat waited for an update, `unblock` blamed the network. | All settings that were not current gave one error, also in `contact` and `safety --verify`. | `a_change_to_contacts_that_needs_an_update_does_not_blame_the_network` |

We first took the dead follower for a livelock after power cuts, and played 100 more of those in vain. Its exit status would have told us at once.

### The slow rebuild
History whose shard is out of reach at a rebuild has to obey its hints. A removed device's cut counts only once its author's chain has reached it, and that chain may wait for a hint.
Each earlier device then asked for its cut again and again, although it was there. Those reads took the four places for such calls, which the hints needed, and their signatures were checked each time.
A device now asks for no cut that only waits behind a hint.

A history with 25 removals and no loss did not show it. One with 96 removals and two rollbacks did, also in 0.3.0. With four different pairs of nodes frozen, a rebuild in a development build
took 1.2, 4.2, 1.6 and 14.3 s of CPU before the change, and 1.2 to 1.3 s after it.

## What held
- Links, declines, policies, removals, recoveries, new shares, blocks, new groups and leavings all said `backed_up: false` beside a frozen follower.
- With every disk put back, shards stopped whether the follower was running, restarted or late, and a further reboot did not end that. A restore, `trust-disk` and a restore from `before-fork` each kept the thief out.
- Over 100 power cuts under load gave no false fork.
- Three runs of `trust-disk`, and then a restore with an operator's folder from before the founding, used no `seq` twice.
- Votes and declines came back across two restores and three copies of a home.
- The changelog's steps upgraded 0.3.0 with its homes, its follower, bars, an open link, a declined link and an open policy. A restore of the old backup then healed.
- The rolling upgrade refused each early `cluster upgrade`. Older nodes and a follower that had slept through it stopped, and said why.
- No send by title reached a stranger. Read marks and settings agreed on all devices, and settings did so after a rollback and a restore.

## Seen and left
- If a restore loses the giving up of a link, the proposal is listed again, and signing it adds a device whose home has moved on. That has since been [fixed](bug-new-approved-link-dropped.md#a-restore-that-lost-the-withdrawal).
- An older device that was 3,000 entries behind could write after an entry that would stop it. That is fixed: an `Append` must now name such an entry in place of its key record, which needs no new field.
  Waiting for the backlog would have held up every send, and a version in each call would not show that an updated device has applied the entry. A leaving or a change of admins names no record, since a member who kept replacing keys could then hold it off. It says how far its author has read instead.
  The tests are `a_device_that_has_yet_to_read_up_to_a_stop_sends_nothing_after_it` and `..._changes_no_member_after_it`.
