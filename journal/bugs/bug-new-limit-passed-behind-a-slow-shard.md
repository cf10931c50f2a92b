# An account passes its limit while its shard is slow

## How it showed

Repeating the suites under load found it. `what_a_thief_used_up_stops_neither_its_removal_nor_the_owner` failed once: the owner saved 1 MiB after the thief had used up the account's limit.

## Cause

A node learns what the account has used elsewhere from the answer to its own report, and admits sends until that comes. The manual allows about 256 KiB for each node, and excuses only a shard that is out of reach.
The failed run kept no trace, so this cause is from reading. The simulator shows the same when the shard's leader is 250 ms slow.

A second cause could fail three tests by chance. `cluster account list` and `show` had the nodes report first, but waited only 500 ms for that, and left out
whatever an account had used while its last report was open.

## The fix

A call that a limit could refuse now waits at its gateway while the account's last report is unanswered *and* the next is due. It waits where calls wait for a check on their
session, so it keeps its order, and the device sees only a later answer. A report that fails is sent once more. If that fails too, the shard counts as out of reach, and nothing waits until a report is answered.

An operator's order now reports everything at once, and waits for just the reports up to its own, by their numbers. The router ends each of those, so the order needs no time limit of its own.

| Option | Why not |
|---|---|
| Refuse the call with a wait | The device would halve its window and begin a new round, in any burst of large messages. |
| Let sends go on after one failure | A slow leader is often replaced, which fails the open report. |
| Put the next report's usage into the repeated one | We built this first. It let a third report's worth through, 540,000 bytes in all, with a leader that was 700 ms late. |

## Tests

They are in `crates/sim/tests/cluster/limits.rs`. `a_limit_holds_while_the_accounts_shard_is_slow` was expected to fail before. It and `nodes_share_what_an_account_has_used` now cover the total and the rate, and demand
a refusal that names the limit. Three more show that waiting sends keep their order through a failover, that an account whose shard is down goes on, and that the operator's wait misses nothing.

`what_a_thief_used_up_stops_neither_its_removal_nor_the_owner` had been weakened to have the nodes report first. It is now as it was before.

## What it cost

An account that sends over 256 KiB within a round trip to its own shard is slowed to about that, plus what it has in flight. When that shard stops answering, such an account waits once for two failed reports. That is
under 2 s if the shard has lost its majority, and 10 s at most. Other senders never wait.
