# Four stories of the simulator that failed

## How they showed
Seeds 300,000 to 319,999 of all ten modes were played at `8ea8431`, and four of the 200,000 stories failed. They had three causes.

| Story | What failed | Cause |
|---|---|---|
| `restores` 317715 and 318102 | A device sent in a group from which its account had gone. | One restore made a past admin the admin again, who removed a sleeping member. The next lost that removal and made the sleeper the admin, so no witness had the right to repeat it. Fixed by [signed facts](../decisions/groups-on-the-device.md). Those seeds now play other stories, so `a_removal_of_the_rightful_admin_outlasts_a_restore_that_gives_it_the_post_again` scripts this one. |
| `slow` 311204 | A message was shown twice. | A woken node took its time from old readings. Fixed. |
| `cluster` 312439 | A shard did not serve after the faults had ended. | A sound replica was doubted. Fixed. |

## Old readings
A node woke from an 8 s freeze and read four peers' clocks from its socket buffers. Those peers had lost power, so no fresh reading replaced them.
The node distrusted such readings for 300 ms but kept them for 1,000 ms, and in between they set its time back by 2.9 s. A device that was
being rebuilt ended its history there. Our first guess was a wrong clock, but no clock was wrong. The readings are now dropped when the 300 ms end.

The test is `readings_that_have_waited_overrule_nothing_although_their_nodes_then_fall_silent`.

## A state ahead of its log
We took this one for a slow node, but the shard had stopped until `trust-disk`. A replica may apply what a majority has before its own log has it.
So a node whose disk had filled could flush ahead of its log. When it was killed there, its next start took the short log for the sign of an old
disk, and the replica waited to hear both of its fellows. One of them was in doubt already.

The fix deletes that check. A model that had not written the deletion reviewed it, and found the check needless:

- A replica starts with its vote only if it was last cleared in the node's present incarnation.
- An incarnation goes on only if the counter outside the disk shows that the log has every write that anyone has heard of. That is settled before any replica is opened.
- So a log that was put back beside a newer state begins a new incarnation, with or without a reboot, and all of its replicas are doubted anyway.
- A log that the counter vouches for has forgotten no vote and no acknowledged entry, and the state adds only committed commands to it.

The test is `a_replica_that_flushed_ahead_of_its_full_log_keeps_its_vote_after_a_kill`. With the check, the replica waits for a dead node for good.
