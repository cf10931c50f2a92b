# Returning devices take turns

## The problem
Near its capacity, the cluster turned a fault of 20 s into a lasting outage. [The earlier work on overload](overload.md) had made refusals cheap, but a refused
call comes back. A device that was behind asked `Moved`, and then made a `Read` for each conversation, an `Open` for each hint and a `Check` for many pages.
Most of those were refused and repeated, so the further behind devices were, the more each message cost.

Reading the code gave four causes besides the refusals.

| Cause | Effect |
|---|---|
| The time from which `Moved` brought a backlog was that of the latest *push*. | One push before the question emptied the backlog, and the later the question, the likelier that was. |
| A gap or a hint was asked about after 20 ms. | On a node that takes a second, nearly every such call was for something on its way. |
| A page's head was linked before the pushes that followed the page. | Those pushes then looked like a fork, which took a `Check`. The first cure [hid real forks](../bugs/bug-new-lost-push-linked-to-a-later-head.md). |
| A device asked for the key before each send until *all* its conversations were current. | A device that was behind paid twice for each message. |

## Making it show in the simulator
A node can be given a share of a core (`World::set_cpu`). It then works in turns, and pays for calls, frames, reads and handshakes in about the proportions of a
profile. `crates/sim/tests/cluster/peak.rs` has 300 people in 600 groups on six such nodes, with 100 sends and 20 returns a second. A story takes about 25 s.

Two of its first collapses were the model's own. A turn's frames could overtake the last turn's, which nodes rightly took for a machine that had been put back.
And the first version (`95cf0cce`) made all handshakes at once and never told the host that it was busy, so sound nodes were demoted. With both mended (`4a9d3360`),
the old code needed a little less CPU than before to stay down. The nodes are so slow that a turn can take a second, so these stories show loops, and not latencies.

## The design
**A line.** A gateway has a number of places, and a `Moved` that finds none waits. It is never refused for having waited. Each turn that ends within 500 ms adds
half a place, and each that does not takes half away. There are always four, and one for every two live calls. A turn that is stuck for 2 s gives its place up.

**Waiting is free.** After 700 ms the device gets `Queued`. It then reads nothing, dials no standby, and pings as if idle. The gateway pushes it nothing, since its turn
will bring the same entries in one frame. If it leaves first, its backlog joins that of its next visit. The call is offered to its session again when its turn comes,
so a device that was removed meanwhile gets nothing.

**One answer, and just what is lacking.** The time is now that of the cursor, and the question names the device's place in each conversation that it has read further.
Those are the ones that were active during its last visit, so the question doesn't grow with idle ones. Shards encode the entries, and the gateway splices them unparsed.

**What is left over is read, behind no newcomer.** Reads don't join the line, and are no longer refused because their queue has stood. The device limits them in bytes.

**A device keeps pace with its node.** It waits twice as long as answers take before it asks about a gap. Once they take over 250 ms, it also retries less often,
and asks about no gap while `Moved` is unanswered.

| Not built | Why |
|---|---|
| A stream that the node pushes to its end | The device would still need its reads for gaps, forks and history, so two paths would check entries. It would also need credits for a slow line, which a limit in bytes gives for nothing. |
| A place for every conversation in the question | It grows with idle conversations. |
| A limit that follows how long messages take to save | Catching up has to be done some time. Near capacity saves are always slow, so the line would never move. |
| `Moved` sent together with the sign-in | The node allows it, and it would save a round trip. The device must first know of a restore or a lost fact, and that change was not made. |

## What each step gave
The figures are the p99 of the wait to show a message, in seconds, from 30 to 32 s after a zone that was cut off for 20 s came back. In calm it is 0.5 to 1.2.

| Build | 0.025 cores a node, about 73% busy | 0.0235 | 0.022 |
|---|---|---|---|
| Before (`4a9d3360`) | 1.8, 1.2, 0.5 | 19.6, 10.7, 6.3, 2.2 | 36.4, and rising |
| The line, exact backlogs, patience and keys (`565c1af9`) | 0.6, 0.5, 0.6 | | 29.8 |
| Retries that slow down with the node | | 1.1 | 21.1, 27.9 |
| No asking about gaps while a slow node owes `Moved` | | 0.7, 0.7, 0.5, 0.7 | 4.0, 20.0 |

Each figure is one seed. After all devices returned at once, at 0.0235, the p99 stayed under 2 s from 22 to 24 s on before, and from 12 to 14 s on after. After 10 s at half the CPU,
it did from 12 to 16 s on before, and from 6 to 10 s on after.

The parts of `565c1af9` were tried apart only in these ways, with one seed at 0.025. The figure is the same p99, 20 to 22 s after the heal.
Two nearly equal builds gave 1.0 and 2.9, so only the starved line stands out from the noise.

| Variant | p99 | Kept |
|---|---|---|
| No pushes to devices in line; pushes go on | 1.0; 2.8 | The first |
| At least one place for every two live calls; for every four | 0.9; 2.9 | The first |
| At least two places, whatever else is open | 20.5, since the line starved | No |
| At least eight places in place of four | 1.0 | No |

With one place for every live call, hardly any device was ever told to wait. That was on the first model of the CPU, where it cured nothing.

On real processes, nine nodes had a tenth of a core each, with 2,900 real devices online, 700 sends and 100 connects a second. A zone was cut off for 20 s.
The machine was busy with other work, and each line is one run.

| Build | p99 from 45 s after the heal | Calls that failed | Pages read | Median catch-up |
|---|---|---|---|---|
| Before | 25.8 s: messages showed only once the load had ended | 425,588 | 35,038 | 12.6 s |
| `565c1af9`, without the change to keys and with pushes in line | 0.7 s | 29,071 | 20,167 | 1.1 s |
| `565c1af9` | 1.0 s | 28,498 | 26,070 | 1.7 s |
| `eaa40031`, at a load average of 80 to 100 | 26.4 s | 26,467 | 18,698 | 11.3 s |
| `565c1af9`, beside the next run, at about 90 | 11.0 s | 51,506 | 35,126 | 5.2 s |
| `eaa40031`, beside the last run | 11.3 s | 22,637 | 24,911 | 6.0 s |

The goal was under 10 s, so the last three runs missed it. The first guess was that other work on the machine was to blame. **A quiet machine showed that it is not.**

| Build | Machine | p99 before the fault | p99 from 45 s after the heal |
|---|---|---|---|
| `f1fff313` | Quiet, with eight cores for each run | 1.7; 2.0 s | 29.0; 29.7 s |
| `f143952e` | The same | 1.6; 1.3 s | 28.6; 28.0 s |
| `f1fff313`; `f143952e`, twice | Busy | 1.9; 1.4; 1.4 s | 29.4; 24.4; 25.6 s |
| `f143952e`, twice | Unpinned; once quiet and once half busy | 110; 116 s | Not judged |

No run had a violation. A figure near 29 s means that over one message in a hundred showed only when the load ended. In the four quiet runs, the slowest message had waited about 100 s
*before its send began*, on a device that had come online before the cut, and it was then saved in 5 ms. With `f143952e`, the median catch-up was 13 s, the nodes saved 750 to 970 messages a second
near the end, against 700 offered, and they answered 100,000 calls with `done` and 14,000 with `chat`. So the nodes seem to gain on the backlog while some senders starve, and what those wait for before they send is the next thing to trace.
The last row, in which messages from before the fault were held to the end, is unexplained too. No report of those two runs was kept.
[A later trace](overload-after-a-lost-zone.md) explained both, and led to the fix.

## The way home
A device heard which node is its home only as it signed in, so one that had left a failed node stayed away. Now a gateway looks at its sessions 15 s after a change of leader.
It sends `Home` to those whose shard is back with its first node, spread over a minute, or 500 ms apart if they are few. The device moves once it has no call open.
A device that was sent away because its account is busy is not invited, since its home has not changed.

## Wrong guesses
- We expected the line to be the cure. In the simulator the first version changed nothing, and most of the gain came from calls that devices no longer make.
- We expected fewer places to protect messages. A sender that is not current costs more, so starving the line made sends slower too.
- The lab's light devices were told to read "at time 0", and its clock is negative during setup. They hung, and a timed comparison was lost to that.

## A second model's review
**No withheld push is lost.** Only a `Moved` that asks for a backlog stops pushes, they resume before its round begins, and the device is not current until such a call is answered in full.
Notices of the account don't pass that filter, and the test of a removal now demands that the device is told before its turn.

But two parts of the device still counted on pushes while it waited. Each has a test in `turns.rs` that failed before its fix.

| Fault | Fix |
|---|---|
| It sent under a key that had gone stale, since the marker was withheld. Only a lost connection made it doubt its keys, and for 10 s. The store refused the text, but a node had seen it. | It doubts its keys for as long as it waits, and up to 10 s more. That costs a sender in line one call. |
| `ReadOwnChat` without `anew` called an old answer current. The app always sets `anew`, so only callers of the library could meet this. | An answer that comes in line serves no later caller. |

The narrower doubt of keys is sound, since a conversation that is current has had its markers. It now has a test, both ways.

### Distance
At first turns were judged against a fixed 500 ms. With 300 ms added to all that each of three idle nodes sends, a crowd of 299 then waited in line for nothing.
Judging a turn against the best recent one was not tried, because on the starved nodes of `peak.rs` even the best turn is slow. The measure is instead the shortest round trip
ever seen to the farthest peer, which has no queue in it. Nodes that are under 84 ms apart behave as before.

| A turn is prompt within | Still waiting after 15 s |
|---|---|
| 500 ms | 218 |
| Four round trips | 53 |
| That, with more places from the start | 24 |
| **Six round trips, with those places** | **0** |

The guess that a turn takes three round trips was wrong. A trace showed 3.7 or 4.7, so four left two of the nodes at their fewest places. Six round trips were not tried without the further places.
At first, links that grew long while the nodes ran were taken for load. The measure now starts afresh in each window in which neither node is busy, or pauses for a 16th of the round trip.
A gateway believes a longer one only while few turns are open, since its own crowd could fill a narrow link and so earn more places. A demoted node does not count.

### A quiet `sync`
It took seven round trips, and [now takes four](cheap-returns.md#a-phone-that-has-nothing-to-do). By the code, the last three are `News::tell` in the app, and none is needed for being current.

| Call | Why it is made | How it could go |
|---|---|---|
| A second round of the account | `Command::Notices` begins one, although `Sync` has just ended one. | Let `sync` list the notices that the device has. |
| `Pending`, and then `Proposals` | `Command::Proposals` asks both, in turn. | The sign-in has already said whether anything waits (`Own::reviews_ballots`), but only a process that has just signed in may trust that. Or send both together. |

The first change, with both calls sent together, would leave five. It was not made. A `sync` that has printed for minutes needs the fresh look, and `Step::Calls` lacks the retries of a single call.
An idle `watch` also wakes twice a second for `SOCKET_CHECK`, which is a separate cost.

## What is left
- At 0.022 cores, one seed of two still had not recovered after 36 s. Part of that is arithmetic, since the nodes have little to spare for what they owe. The rest is
  shards that have no leader for seconds while they are handed back between nodes whose turns take a second.
- The limits of 500 and 700 ms were not tuned on fast nodes.
