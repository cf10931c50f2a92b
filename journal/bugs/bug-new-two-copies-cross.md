# Two running copies of one home could be shown out of order

## How it showed
A model review found it. One copy had a message saved, and the other began one in another conversation before it was pushed the first. A reader could show the second first.

## The cause
Only the account's shard knew a device's latest run, and only a process that was starting asked it. [Asking before every message](../decisions/copies-of-a-home.md#two-copies-that-run-at-once) was tried, and could not stop one that was already on its way.

## The fix
Each message names its run, and each shard keeps the lowest run that it still takes from a device. A home that may have a rival raises that number at every shard of its account with `EndRuns`, and only then
looks for the messages that it lacks. So a message of an earlier run is either found, or refused and sent again in a later run, with new hints. A home that stopped cleanly and holds the latest run ends nothing, and needs no other shard.

The review's objections were met as follows.

| Objection | Answer |
|---|---|
| A shard that the account joins later has not been told. | Its registration brings each device's latest run. So does every report from the account, which may overtake that. |
| After a restore, a shard may know of a run that the account's shard has lost. | The refusal names the number, and the next run is above it. That is the rule for a rival too, so a restore needs none of its own. |
| Two copies would end each other's runs for ever. | The one that is refused pauses for 25 ms to 1.6 s, at random, and longer each time until it has a message saved. |

## The tests
In `crates/sim/tests/chats/homes.rs`, the first two were expected to fail until now.

- `two_copies_of_a_home_keep_one_order_before_either_hears_of_the_other`
- `two_copies_of_a_home_keep_one_order_when_a_run_ends_with_a_message_on_its_way`
- `two_copies_of_a_home_keep_one_order_on_a_shard_that_their_account_joins_later`
- `two_copies_of_a_home_that_send_without_pause_both_get_their_messages_saved`
- `two_copies_of_a_home_on_slow_lines_do_not_end_each_others_runs_for_ever`
- `a_home_sends_although_a_shard_knows_of_a_run_that_its_account_does_not`

Two of these at first passed without what they were meant to guard. On fast lines two copies get their messages saved with no pause at all, and only begin up to twice as many runs.
So the test of slow lines was added: without the pause it failed on 17 seeds of 40, and with it on none. And a home that ignored the number in a refusal reached run 9 by trying each in turn, so that test now names run 1,000.

At first only the registration brought the runs. If the account changed just then, its report could register the shard first, and that shard took a message of an ended run.
`a_shard_whose_registration_is_overtaken_takes_no_message_of_an_ended_run`, in the store's tests, shows it. A change of an account now costs one more point read for each of its devices.

## What it cost
`Append` has a new field, and there is a new request and a new command. Commands have version 3. Earlier ones name no run, and are not checked. I first left the version alone, and `stored_data_of_every_format_still_opens` lost the message that was only in a log. Saving a message takes one more point read at each replica, which was not measured.

After a crash, the first message waits for a commit at each of the account's shards and a second round of `Moved`. A shard that answers reads but can't write, as with full disks, now holds that message up too.

## What is left
In an outage, one copy can still refuse a key that the other has just saved, and no fix is possible. The refusing copy has heard nothing since before the other began, so it is in the very state of a home with no copy, where P2 demands the refusal.
Ending its run does not help, since it is cut off from every shard that knows. The other copy can't wait for its consent, because a copy that is silent looks like one that has crashed.
`limit_a_key_that_another_running_copy_of_the_home_has_saved_is_not_refused` shows it.

We tried calling every keyed send unconfirmed while the device is pushed nothing. That test then passed, and four that hold P2 failed, among them `a_key_that_is_known_to_be_unused_is_refused_while_the_cluster_is_down`. It was undone.

It was tried again in `84267e2d`, after a model that tested accounts showed the false refusal on real processes, with a bot and its standby copy. That commit called every keyed send in an outage unconfirmed, and rewrote the four tests to accept a refusal that came once the nodes were back.
That was a mistake: it weakened P2 for every home, to spare one that runs twice at once. `python3 -m check local` caught it, with "once a majority is seen to be dead, a new send is refused". It was undone too, and the four tests, the manual's sentences and the `limit_` test are as they were.
