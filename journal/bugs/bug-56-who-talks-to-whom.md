# Bug 56: others could learn who talks to whom

## A stranger could ask

A one-to-one conversation's id is a hash of two public ids. `Open`, `Read`, `Proof` and `Append` answered `NotInChat` if it
existed, and otherwise `NoSuchChat` or `Stale`.

Questions now answer `NoSuchChat` to any account that has never been in the conversation. A stranger's entry for a
one-to-one conversation is judged against an empty one. That gives the same answer by construction, where a list of
special cases would have had to follow the order of the checks. A group's id can't be guessed, so entries for groups are
still refused with `NotInChat`, which says more to someone whose joining a restore has lost. No stored state depends on
which refusal is given, so old logs replay as before.

Someone who had left a group could offer a cut that was not due, and read the latest key's generation and place from the
answer. The place is now 0, and the generation is the one at its leaving. A lower one would not do, since devices take that
for a sign that the store has lost entries. A leaving under 0.2.0 recorded no generation, so the store finds it in the group's history: it reads back from the leaving to the key record before it.
That costs a few reads for each such refusal, and `someone_who_left_under_0_2_0_is_not_told_how_often_the_key_has_changed` fails without it.

Tests: `a_stranger_gets_the_same_answers_whether_or_not_two_people_have_talked` in `crates/sim/tests/cluster/guards.rs`, and
the two tests named `someone_who_has_left_is_not_told_*` in `crates/store/tests/store/groups.rs`. Four assertions in
the store's tests expected `NotInChat` for a stranger, which was the leak. They now expect the new answers.

## A removed device kept its pushes

A node that had missed a removal asked for a session's role only when the device made a call. It had since learnt to ask
after a gap, so the first case passes: `a_removed_device_that_stays_quiet_is_pushed_nothing`. But it asked only once, and
never after a sign-in that a stale replica had answered. Such sessions are now asked about again whenever their shard has
a leader, until the answer is current. Test: `a_role_that_got_no_current_answer_is_asked_again_without_a_call`.

Pushing nothing to a doubted session was the other option. It would stop all live messages for every account whose own
shard is down, while their conversations are served.

## The data followed the umask

A node now sets its data folder to mode 0700 whenever it opens it, and warns if it can't. Test:
`the_data_is_closed_to_other_users`. A tool that reads the folder must now run as the node's user.

## Attempts to break it

By reading: devices treat `NoSuchChat` and `NotInChat` alike wherever they ask whether the store has lost a conversation, and
a hidden conversation is never written to. The simulator's restores pass. The four changed assertions are as strict as before.

## A node that could not reach the account

That left a removed device its reads and pushes for as long as its node was cut off from the account's shard, or was answered by a stale replica. But a conversation's shard holds the account's standing before a removal is confirmed, so it now judges the reader itself.

- Every read is checked against that standing, as writes already were.
- A standing that a shard is told goes into its stream of changes, ahead of all later entries. A node that finds one of its sessions missing from it doubts that session.
- A push to a doubted session waits until the entry's shard has allowed that session to read. The question is asked once for each shard, of any replica that has the entry, so members get their messages while their own shard is down.

| Option | Why not |
|---|---|
| Send the removed devices with each entry, as is done for bars | A standing names who is left, and a device can come and go between two. The list would also grow for ever. |
| Tell only the nodes where the account is online, as for entries | We built this first. Word of a sign-in can be stalled for longer than a removal takes. |
| Put the session out on the standing's word | The device is told that only once, and would then fetch its facts from the stale replica. Doubt leaves that verdict to the account's shard. |

`a_removed_device_gets_no_entries_at_a_node_that_is_cut_off_from_its_account` in the simulator fails without any one of the three.
`a_removed_device_is_pushed_nothing_while_its_node_cannot_ask_for_its_role` was expected to fail before.

It costs one more key read for each query of a conversation, and and one more kind of query between nodes. Each standing that a shard is told also goes to every node. The first push from each shard to a doubted session is a round trip late. If that question fails, the
push is dropped and the device is told to sync. None of this was measured.

## What remains

- The time that an answer takes was not compared.
