# A lost zone stopped the shards that were moving within it

**Found by** a model that tested replication on real processes.

**How it showed.** A seventh node joined one of three zones, and that zone died while the node took its share. One to four of 64 shards
still refused sends 30 s later. Each had four voters, and two of them were in the lost zone.

**Cause.** A move promoted the new replica in one change, and removed the old one in the next. Two voters of four can do nothing.

**Fix.** From protocol version 5, the promotion names the voter that is to leave, and enters the Raft library's joint consensus. We call
that a *swap*. If D replaces A beside B and C, a quorum is a majority of A, B and C that is also one of B, C and D. Those are any three of
the four, as before, and also B and C alone. The next change ends the swap.

| Option | Verdict |
|---|---|
| Hand over before the promotion | It shortens the time with four voters, and does not end it. |
| Remove first, or go by way of five voters | Each has a step at which the loss of some other zone stops the shard. |
| Let the library leave the joint state by itself | It would remove a working voter while another is down. |
| End the swap by an ordinary change | Chosen. |

The library's only way out of a joint state drops the old voter. But the new one may be the one that dies, the operator may undo the
drain, or B may lose its disk. So a leader may also remove D, or keep all four and go on from there one change at a time. Each of those
three lists has quorums that meet all of the swap's, which is the rule that Raft needs of a single change. Removing B directly would break
it, since A and D would then be a majority that misses B and C. No leader proposes that.

Since the swap only adds a quorum, every count of a plain majority stays safe as a *sufficient* one, such as those of read barriers and
backups. Two rules count on there being no *smaller* quorum, and they now ask the list: who can vouch for a rebooted replica, and whether
a majority is lost for good.

**A wrong guess.** The first version let a replica enter a swap from its log after `trust-disk` had made it strike the leaver out. That brought
the leaver back as a learner for good, which `an_operators_word_revives_every_shard_that_has_a_voter_left` showed. Such a replica now takes the entry as a plain promotion.

**Tests.** In `crates/replica/tests/sim/identity/moves.rs`, `a_shard_outlasts_the_loss_of_the_zone_in_which_it_moves` fails without swaps, as do 7 of the 40 seeds of
`a_moving_shard_outlasts_the_loss_of_any_zone_at_any_moment`. `a_swap_heals_whatever_strikes_while_both_vote` adds power cuts, empty disks, partitions and
undone drains. A test in `stored.rs` checks every set of voters for the rule above.

The replica's simulator now founds its clusters in version 5. That adds one write, and so changes each seed's schedule. Two tests of timing, in which nothing moves, failed on
their new schedules with swaps on or off. They stay in version 4, on the schedules that they had: `slow_disks_and_shared_stalls_cause_no_election` saw three
elections, and `a_node_that_returns_takes_its_shards_back_a_few_at_a_time` saw six hand-overs in a second where it allows five.

**Cost.** A stored list has two more ids during a swap, and is otherwise unchanged. A voter that stays and reboots during a swap must hear from the other that stays, as
it must when there are three. The fix waits for `cluster upgrade`.
