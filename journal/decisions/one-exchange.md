# A return in one exchange

## The problem

A returning device signed in, waited for the answer, and only then asked what had changed. That is two round trips, and on the node two waits for the other nodes, one for the role and one for the leaders.
[An earlier try](cheap-returns.md#what-failed-and-wrong-guesses) to join them failed on the promise, which then covered all that was saved before the device said "online". It now covers what was saved before the device asked.

## The options

| Option | Verdict |
|---|---|
| A new call with both in it, and one answer | Not built. It saves a frame each way. But the line, its notice, the sizing of backlogs and the errors of each half would all need second forms, and a device does not know the cluster's version before its first sign-in. |
| A flag in the sign-in that says a question follows | Not built. The node can see that for itself. |
| **The two old calls in one flight, and one ReadIndex batch for both** | Chosen. Nothing changes on the wire, so it saves the round trip on older nodes too. |

The node puts off asking for a role until it has taken all the calls that it has read. If a question waits behind the sign-in, the sign-in joins a batch, and hands that on.

## What had to be thought about

- **The gap between the batch and the role.** An entry that comes then is not pushed. The session notes that, and takes a fresh batch. We removed that rule to see a test fail, and none did in 160 returns with a message in their midst:
  the inbox and a live leader both have such an entry anyway. By our reading it matters only if a leader is deposed within that gap, so the rule stays, and is untested.
- **The answer can come before the device is online,** while it fetches its account's new facts. It is kept until then, because the sign-in may tell of a restore that voids it.
- **A sync or a `Resync` before "online"** used to be dropped, since going online would ask anyway. They now outdate the early question.

## What it gains

In the simulator a short backlog is shown three round trips after dialling, in place of four. The welcome and the answer are still two frames, since the list of the account's shards is asked for after the role.

## A cursor that advances on a live connection

It was not built. A takeover took the question out of a failure's first second, and an inbox answers a cursor of up to two hours ago with no shard. What is left is a visit that lasts longer than that.
A cursor that moved with pushes would have to vouch for each of them across forks, and a lost last push would be lost for good. Asking again every half hour is simpler, but a question that meets a line stops its device's pushes, so it needs a class of its own first.
[That was built later](renewing-cursors.md), with the node choosing the time.
