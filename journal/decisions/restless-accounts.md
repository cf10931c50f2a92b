# Accounts that never stop changing

**The problem.** In a workload of 380 accounts with 4 to 12 devices each, on distant lines, with 8.5 links, removals and rotations a second, the p99 of the worst 10 s grew from 1.3 s to 12 s with no fault. The goal was 2 s. [The last section](#what-the-pauses-cost) has where it stands.

**The wrong guess** was [the stall on old hints](hints-without-calls.md). Fixing that changed nothing here. The next was the flood of refusals for rate in the lab's counts, but at 50 a second for minutes those fit removed devices, which the lab keeps asking.

**How it was traced.** The full workload on a crowded machine was void: the generator lagged by 124 ms, and nodes shed reads. At 0.12 of the size it showed no growth. What matters is the busiest account, which makes about 0.42 operations
and sends about 25 messages a second. Scale 0.12 with both Zipf exponents at 1.5 gives one account those rates on about one core, and shows the growth in valid runs. That account then has a far larger share of the messages, so the figures below are not the workload's own.

Each of the slowest messages was sent by a new device that had yet to be linked. The lab makes one account's operations one after another, and counts a new device's wait in its messages' time. So the delay is a queue, which grows once an operation takes over 2.4 s on average.
A trace of the slow commands' calls showed three costs.

1. **Lulls.** A link that races a removal is two or three changes, so that account makes more than one in 2 s. Once its burst of 16 is spent, its shard takes no change for 2 s in every 3. That is why the delay begins late and then keeps growing.
2. **Secrets.** A new device fetched its account's secrets at 64 KiB for each round trip: 15 round trips after two minutes. It now asks for up to 16 pages at once, if the last were answered within half a second.
3. **Round trips.** A link with two signers takes 21 of them, in the simulator: 4 to offer, 7 to approve and 10 to sign.

| One run each, side by side, without changes to groups | Worst 10 s of each phase | The busiest account's mean operation, in each phase |
|---|---|---|
| 0.5.0 | 14.6, 28.0 and 54.2 s | 1.7, 2.7 and 2.9 s |
| With secrets fetched in waves | 19.6, 25.4 and 46.1 s | 1.9, 2.6 and 2.6 s |
| The same, with lulls switched off for the experiment | 3.7, 8.1 and 10.5 s | 1.4, 1.3 and 1.9 s |

The first row is a release build, and the others are not. One run each can't tell the first two apart.

**Why the lulls stay.** They keep [one member from outrunning a group](../bugs/bug-54-member-outruns-the-group.md#lulls). A conversation can now ask for lulls when its senders really are outrun, so an account's own allowance could perhaps be several times larger.
That changes a defence, and needs an attack in the simulator first. Even without lulls the queue is busy over half the time, so 2 s also needs a link in about half the round trips. `Pending`, `Proposals` and the facts could be fetched together.

The same workload with a cut was not run. A queue that is full also never drains after a heal, which would explain what was seen there.

## A larger allowance, built and taken out
The workload's own first 125 s, in one valid run on seven nodes, had 1.2, 4.4 and 10.7 s in its phases' worst 10 s. The slowest messages were again those of new devices that had yet to be linked.

The commit "Let an account change twice a second before it meets lulls" raises the allowance fourfold, and leaves slower senders to the lulls that conversations ask for. It has the attack that was wanted: a member rotates, or links and removes,
just slowly enough to meet no lull, beside senders 150 to 500 ms away. All their sends were saved, and the earlier tests of lulls passed.

**Its gain was not measured.** Both runs with it were stopped at a limit of 200 s, before their reports, while other work filled the machine. The run without it had taken about 170 s. It loosens a defence, so it was reverted until a quiet machine has shown what that buys.

## What the pauses cost

Lulls are now called pauses. A record of `restless-after-a-cut.toml`, on ten cores, gave each operation's own time, without its wait in the queue. That run was void in its cut, and valid before it, where these are from.

| Before the cut, in seconds | p25 | p50 | p75 | p90 |
|---|---|---|---|---|
| A rotation | 0.14 | 0.23 | 1.0 | 2.1 |
| A link | 1.1 | 1.7 | 2.2 | 2.8 |

**The wrong guess had been that only the busiest accounts meet pauses.** A third of all rotations did, since [conversations asked for them without cause](../bugs/bug-0.6-new-senders-paused-a-group.md). Three changes followed.

| Change | What it does |
|---|---|
| Pauses are asked for only when one sender has been outrun for a second (`d04d0921`). | Ordinary accounts meet hardly any. |
| The allowance of two changes a second is back (`3909a86e`), with its attack in the simulator. | The busiest accounts meet none of their own. |
| Approving and signing ask for the offer, the ballots, the proposals and the facts together (`045802e0`). An approver skips its last look at the proposals if no other ballot approves the link. | 8 round trips from the code to the fact, in place of 14 |

An answer that was asked for ahead counts only until the flow makes any other call, and for at most a second. The steps themselves are unchanged.

The three were timed only together, since each run takes three minutes of a quiet machine. Their parts can be told from the operations: a rotation makes the same calls as before, so its gain is the pauses'. The rows below are three valid runs on a quiet machine of 32 vCPUs, with no violation.
The first row is from the run above, on fewer and noisier cores.

| Own time in seconds: p50; p75 | A rotation | A link | A link that races a removal |
|---|---|---|---|
| Before | 0.23; 1.0 | 1.7; 2.2 | 2.3 at p50 |
| After | 0.16 to 0.17; 0.35 to 0.41 | 0.90 to 0.92; 1.18 to 1.19 | 1.46 to 1.47; 1.88 to 1.91 |

From 30 s after the heal, the p99 until shown was 1.21, 1.28 and 1.12 s. Until saved, that of the worst 10 s was 1.7, 1.8 and 1.5 s, with windows that slide by 5 s. The queue of the cut had drained 25 s after the heal.
We did not keep the worst 10 s until shown, which is the goal's figure and was 3.6 to 4.3 s in 0.6.0. Showing adds about 0.1 s, so it is close to 2 s, on either side.

**No valid run of five minutes was made.** The small workload from above, with the cut and a lost disk, ran for that long on a machine whose load was 110. Both builds ran side by side, and both runs are void, with a lag of 30 ms. Neither had a violation or anything unfinished.

| Worst p99, s | Healthy | From 30 s after the heal | Each further 55 s |
|---|---|---|---|
| Before | 45 | 31 | 23; 23; 11 |
| After | 5.6 | 11 | 18; 17; 8.5 |

So the queue does not grow there, but starved devices still keep it long. The whole workload, on ten cores that builds had invaded, fell behind until commands timed out, and we ended it. Its generator alone needs six cores.

**What is left.** A new device still fetches every fact and secret of its account before it joins, so a link takes longer as the journal grows. The lab makes one account's operations in turn, so its queue grows if they take over about 2.5 s on average. They now take about 0.9.
