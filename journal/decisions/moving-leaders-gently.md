# When leaders move, and when they don't

## The problem
A model's stress test of 0.3.0, on real processes, found five ways in which the cluster's own reactions made a fault worse.

| What happened | Why |
|---|---|
| A zone came back and led none of its 24 shards. | An heir's limit on silence had to be the usual one, but that limit included the leader's own overload. |
| On twelve nodes at the peak, a node's return hurt more than its death. | One suspect is that it got all its shards a second after it came up, while most of its replicas were still catching up. |
| Sound nodes were demoted up to 45 s after their trouble, and one that was still slow was let back. | Every suspect was held for 30 s, and the few places went by node number. |
| Twelve nodes that all paused now and then had 23 demotions in two minutes. | Peers were compared within each window, but never by how often they were late. |
| After an outage of the whole network, sound nodes were given up. | The map's leader counted the time in which it had heard no one. |

## What we chose
**An heir must be no busier than the leader.** It must also not have been given up by mistake of late, so that nodes which all starve don't pass shards to and fro.

**A node that returns has three steps.** All its replicas catch up, it follows live traffic for 750 ms, and its shards then come back about 400 ms apart, within 10 s.
Each shard has a fixed turn, so leaders need no word with each other. The end of a demotion already worked like that, and both now use one schedule.
Having caught up is remembered, since under load a node is often behind for a moment, and the schedule would keep starting again.

**A vote says how its suspect is doing now, and whether it is demoted.** The places go first to demoted nodes that are still slow, and a node that looks well is never newly demoted.

**A fault that comes and goes counts only against an outlier,** which is late in more than four times as many windows as the usual peer.

**Each node adds up a peer's absence only while it hears a leader of the map.**

| Rejected, without being built | Why |
|---|---|
| Each node prefers the verdicts that it already has | A node that restarts could disagree for good, and two that disagree hand a shard to and fro. |
| Any slow node displaces a demoted one that looks well | An earlier rule like that [gave 78 demotions in two minutes](finding-slow-nodes.md#suspects-took-turns). The newcomer must have been a suspect for 7 s. |
| An absence counts from the last election of the map's leader | A rolling restart would put off a dead node's rebuild again and again. |

## Figures
These are single seeds of the replica's simulator, from the tests in `returns.rs` and `slow.rs`. All nine new tests fail without the change.

| | Before | After |
|---|---|---|
| Shards that go back to a node within one second, of 24 | 24 | At most 5 |
| Leaders that are frozen for 100 ms in every 150 hand back | Not in 10 s | Within 10 s |
| Twelve nodes each pause for 60 to 170 ms about every 3 s | Some are demoted. | None is, in a minute. |
| A slow node loses its shards although two sound ones are demoted | Not in 9 s | Within 9 s |

## A wrong guess
We expected rules that are only narrower to pass `thirty_healthy_minutes_with_hiccups_demote_no_one`. It failed, because the dice had moved, and one node now had two hiccups 2 s apart, the second of 96 ms.
Two stalls of 80 ms within 3 s made a suspect. By that test's own rates this happens about once in a run, so it had passed by luck. Two stalls now count only from 150 ms, which by the same sum
leaves a few such runs in a hundred. A node with shorter stalls is found at its third. The test is unchanged.

## What is left
- These tests have [no cost for CPU](returns-take-turns.md), so they show the order and the pace of a return, but not what it gains at the peak.
- Warming is only the following of live traffic. Nothing reads ahead into the caches.
- A node that answers late while it catches up can still be demoted for that.
- If the map's keepers reach only each other, they give up the rest as before.
