# How an account's changes reach its conversations

A send is checked at the conversation's shard, but who is a member of an account is decided at the
account's shard. Rule S3 bridges the two with a *standing*: the account's log index, its published
epoch and its member devices. This entry is about where standings are kept, and how they bar a device.

## One standing for each shard, not for each conversation

The first plan registered every conversation at every member's account, and sent a standing to each
conversation. Writing out its costs showed three faults before any of it was built:

| | For each conversation | For each shard (chosen) |
|---|---|---|
| Commits to open a conversation | Two for each member | None, once the members have used that shard |
| Things to tell after a removal | One a conversation, without limit | At most one a shard |
| What a stranger can add to an account | A registration for every id it invents, each of which delays that account's removals | At most one entry a shard |

The third row decided it. With registrations by conversation, `Register` needs an authorisation rule
for groups that don't exist yet, and even then anyone may open groups with anyone. With registrations
by shard there is nothing to abuse, so there is no rule. The shard that receives a standing already has
the account's list of conversations, which it needs for "what moved", and marks their keys stale locally.
In `a_removal_in_many_conversations_tells_each_shard_once`, 300 conversations on four shards take four
commands and four receipts.

The cost is that one command does work in proportion to the account's conversations at that shard.

## Bars without a list of the barred

A standing lists who is in, never who is out, so it holds at most twelve keys however many devices an
account has lost. But adding a device publishes nothing, so a conversation also meets honest devices
that its standing doesn't list. The *voucher* tells them apart: it is the account's index at which the
gateway saw the device as a member. A device is barred if it is not listed and its voucher is no higher
than the standing's index.

Comparing the old and new lists to find whom to bar looks enough, and is wrong. A device can be added,
write, and be removed between two standings, and then it is in neither. So each shard lists the writers
of each account with the voucher of their first entry, and a standing is held against that list
(`a_device_that_came_and_went_between_standings_is_barred`). Barring sets a flag on the writer's chain
and moves it to a list of missing cuts. A send then never reads a standing, and finding missing cuts
costs only what is missing.

## The races, and what closes each

| Race | What closes it |
|---|---|
| A removal commits while a registration is on its way | Registering and reading the standing are one command. The outbox carries anything later, even to a shard that has heard nothing yet. |
| An old standing arrives after a new one | Only a higher index applies. |
| A receipt for one standing arrives after the next is owed | A receipt names the index that was delivered. |
| A confirmation arrives after a second removal | It also names an index. |
| The removed device's sends are already in the log | They are saved until the bar applies. The cut is admitted only after the bar and only at the tip. |
| A barred device repeats an entry that was saved | The id is looked up before any other check, so it is told "saved", not "refused". |

## The outbox is one value

Keys in the ordered store, one for each debt, were the obvious layout. They are written and deleted
within milliseconds, so a leader's every look at an empty outbox would walk over their tombstones. The
outbox is instead one map in memory, saved at each flush. It holds an account once, and is empty
whenever the other shards are up. Link offers are a numbered queue for the same reason.

## Backups must be one cut

These rules assume that no shard holds an effect whose cause another has lost. Shards exported at
different moments break that: a conversation's shard could keep a standing whose registration the
account's shard has forgotten, and no later removal would ever reach it. No order of exports avoids
this, since receipts run the other way.

## How the tests were checked

Every store test runs each shard twice: one replica never flushes, and the other has a 2 KiB cache and
is reopened every fifth command. Their answers must be equal. Six faults were then planted, one at a
time, among 37 tests:

| Planted fault | Tests that failed |
|---|---|
| No check for a stale key | 7 |
| An older standing applies | 2 |
| The voucher is ignored | 2 |
| Any receipt clears the outbox | 2 |
| A fingerprint match counts as a repeated id | 2 |
| Writers are left out of a flush | 19 |

## A removal that no one finished

One `cluster` story in 50,000 (seed 34703) left a new device without an old message. A device had removed itself. The account's last device
fetched that fact and crashed before it wrote the cut. It then signed in while the shard had no majority, and a replica that lacked the fact said that no
removal was open. That a removal is open is kept only in memory, and the fact was never fetched again, so nothing wrote the cut until the next sign-in.
The missing message first suggested the summary or the backlog, and then the store's list of missing cuts. Neither was at fault.

A sign-in that is not current now leaves the question open if the account has ever removed a device.
That costs one `Removal` call. Storing the flag would also do, but it changes a stored format to repeat what the store knows.

The same sign-in also counts the waiting proposals, and a count that was too low kept one unannounced until the next sign-in. A proposal adds no fact, so the first
form of the rule, which compared counts of facts, could not have caught that. Now any sign-in that is not current makes the device ask.

A node that loses track of a shard's changes can miss a proposal's notice in the same way. Having every device ask at each `Resync` would cost two barrier reads for
each of that node's devices, just when it is struggling. The node already reads each session's role again, and that answer counts the proposals, so it repeats the notice if there are any.
The device asks at a `Resync` only if it has announced one, which may have ended.

## Bars that can be lifted

The bar of a pending removal was at first known only to the account's shard and the gateways. I had put the gap at one round trip. A test showed that it had no end: a gateway that
is cut off from the account's shard, but reaches a conversation's, went on serving the thief. No key changes with a bar, so the thief could read all of it.

| Option | Verdict |
|---|---|
| A session that may have missed news sends nothing until it has asked | The gateway in the test does not know that it has missed anything. |
| Ask the account's shard, behind a barrier, for each call and push | Every message would depend on a second shard. |
| Report the bar once every gateway has it | One dead node would hold up every bar, unless a lease and so a clock decided. |
| **Send the bars with the standing, and report them once every shard has them** | Chosen, and the only one built. It is how a removal is confirmed. |

A change of bars raises the account's index, and so makes a new standing. The shard keeps the bars in one map in memory, which is nearly always empty. It refuses sends, fences and reads by it,
and a saved entry carries the bars of its readers, so the gateway needs no knowledge of its own. A replica that has not applied the bar has nothing later to give.

Lifting waits for nothing. A session's voucher is the index at which it was seen to be free, so one above the bar's index outranks it. For a like reason a shard ignores bars from before the last
restore: every sign-in since then has seen them, and one that the account's shard lost would never be lifted.

The price is that `device remove` can't say "pending" while one of the account's shards is down. It says "unconfirmed", and the bar holds at every other shard meanwhile.
