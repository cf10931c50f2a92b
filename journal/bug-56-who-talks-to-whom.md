# Bug 56: others could learn who talks to whom

## A stranger could ask

A one-to-one conversation's id is a hash of two public ids. `Open`, `Read`, `Proof` and `Append` answered `NotInChat` if it
existed, and otherwise `NoSuchChat` or `Stale`.

Questions now answer `NoSuchChat` to any account that has never been in the conversation. A stranger's entry for a
one-to-one conversation is judged against an empty one. That gives the same answer by construction, where a list of
special cases would have had to follow the order of the checks. A group's id can't be guessed, so entries for groups are
still refused with `NotInChat`, which says more to someone whose joining a restore has lost. No stored state depends on
which refusal is given, so old logs replay as before.

Someone who had left a group could offer a cut that was not due, and read the place of the latest key record from the
answer. That place is now 0.

Tests: `a_stranger_gets_the_same_answers_whether_or_not_two_people_have_talked` in `crates/sim/tests/guards.rs`, and
`someone_who_has_left_is_not_told_how_far_the_log_has_grown` in `crates/store/tests/store/groups.rs`. Four assertions in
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

## Still open

- Someone who has left can learn the group's present generation. Devices take a lower one for a sign that the store has
  lost entries, so hiding it needs a change in them. Test:
  `known_issue_someone_who_has_left_is_not_told_how_often_the_key_has_changed`.
- A removed device can get pushes, which it can't decrypt, until its node reaches the account's shard again and has asked.
- The time that an answer takes was not compared.
