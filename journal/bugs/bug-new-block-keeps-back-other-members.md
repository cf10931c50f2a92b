# Blocking a group's founder kept back the other members' messages

The independent check of the promises found it, on real processes.

## How it showed
In the check of the promises, with no fault, a second `watch --after` said `ready` without five saved messages, and printed them
0.8 s later. Their sender had just been linked and the home was already running, so we first suspected a race between the two
processes. Neither mattered. The five were all in one group, which the reader had never written in, and another of its devices
had just blocked that group's founder. A script of those steps makes `sync` exit 0 and `watch` say `ready` without the messages
every time. It passes on 0.2.0.

## The cause
A block muted every unanswered group that the blocked account had added one to, and so hid what everyone else wrote there too.
The late arrival was probably a hint in a message elsewhere, which makes a device read a muted conversation. We did not confirm that.
The manual's page on limits described the muting, but `sync` and `watch` promise all messages except a blocked account's.

## The fix
A group is muted only while its blocked founder is the only one who has written in it. The shard already kept that, for the bound on
unanswered conversations. A block mutes no group that another member has answered, and another member's message ends the muting for all.

We also weighed keeping the mute, and announcing only the others' messages. That needs a write for each muted member at every such
message, and a device that reads up to one fetches the blocked account's earlier messages anyway.

## The tests
These are in `crates/sim/tests/cluster/requests.rs`, and each failed without the fix.

- `another_members_message_ends_the_muting_of_a_group`
- `a_block_keeps_back_no_message_that_another_member_wrote_before_it`
- `a_group_in_which_others_write_is_not_muted_when_a_blocked_account_adds_one`

The script passes on real processes, for `sync` and for a second `watch`. The check of the promises, run for 90 s with seed 3401 and only the
faults `churn` and `block`, broke none. The case that floods an account needs a release build, and was not run again.

## What it cost
Once any other member has answered a group, a blocker's devices fetch the blocked founder's messages there, and hide them, as in 0.2.0.
So a pest with a second account can make them fetch, within its account's limits, until the blocker leaves the group. A group that the
pest did not found is never muted. No format changed.

## Attempts to break it
These ran in the simulator. The case that floods an account on real processes was still not run again.

- **A blocked account alone could not end a muting.** It tried groups from before and after the block, accepting its own group, writing from a second device, a group that another member had left,
  and adding the blocker again after it had left (`a_blocked_account_cannot_end_the_muting_of_its_groups_by_itself`).
- **Leaving was no lasting remedy.** Once another member had answered, the blocked founder could add the blocker again, and the group was not muted. So a pest with two accounts
  could make an account's devices fetch and hide its messages, even if both were blocked.
- **A running device fetched a muted group once.** It checked that conversation at its next sync, and read it to its end.

## The fix for those two
A group is now told of a block before the entry that adds the blocker, where it used to be told afterwards. It mutes as it adds, so the addition is no longer pushed. The
[turns of stances](bug-new-older-stance-at-the-cluster.md) keep that word from undoing a later unblock.

We had guessed that this push was the whole cause, but the test still failed. A device expects whatever was pushed to it, here its own leaving, to be listed by its next sync, and
suspects a loss of data otherwise. So every answer to `Moved` now names the muted conversations that it leaves out, and that is enough for the device.

A group that others have answered refuses to let an account add someone who has left it by themselves and blocks that account. Of three wishes, only two can be met there: a member's sync shows
the others' messages, the blocker's devices fetch nothing, and the addition seems to succeed. If it succeeds, the blocker is a member, and must fetch or miss messages. We gave up the third.

`a_blocked_account_cannot_bring_one_back_into_a_group_that_another_has_answered` and `a_running_device_fetches_nothing_of_a_group_that_is_muted_as_it_is_added` were expected to fail until now.
The first now expects the addition to be refused, and checks that it works after an unblock.

The cost is that this refusal lets the admin infer the block.
While someone stays in a group in which others write, their devices still fetch and hide a blocked member's messages.

## Two bugs that this fix caused
An independent model tester found both, on real processes.

- **A group that was made during an unblock stayed muted.** The gateway read the block before it recorded the request, so an unblock in between did not know of the group, and nothing outranked the old block there.
  We had dropped the second check as needless. The gateway now asks again after the recording, and tells the group only that answer. It costs a read for each blocker.
  The test is `a_group_that_is_made_during_an_unblock_is_not_left_muted`.
- **A return that a restore had lost never came back,** if the member had blocked the admin since. We had listed that as a cost, but the member missed all that the others wrote. Only a leaving of the present era counts now,
  so after a restore a pest can add someone once more. The test is `a_return_that_a_restore_has_lost_comes_back_although_the_admin_is_blocked_by_then`.

## A leaving from before the upgrade
An independent model tester noted that a blocked admin could add someone who had left under 0.2.0, and a test of the store confirmed it. The store kept a mark for each leaving, which 0.2.0 had not written.
It now reads the entry that ended the stay, so the mark is gone. That costs one read of history for each blocker who is added again. The test is `a_blocked_admin_cannot_bring_back_someone_who_left_under_version_0_2_0`.
