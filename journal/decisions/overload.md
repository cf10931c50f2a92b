# An overloaded cluster that stayed down

## How we knew
Every earlier overload test had passed. Six nodes of four cores, offered 110,000 sends a second against
a capacity of about 61,000, refused some and drained in 75 s. We took that to mean overload was handled.

Two later runs on separate machines showed otherwise.

- **Two million connections** on 120 node processes that shared 96 cores. Accounts and conversations
  were made in 6 minutes. Then all devices connected at once, and 4 minutes later nodes were still
  reporting each other silent. We stopped it.
- **Six nodes of one core** (capacity 41,000/s), 16,000 online devices, 80,000 sends a second for 15 s and
  then 12,000. Four minutes after the load had dropped, the operator's `status` could not get a
  connection. One node had counted 172,405 failed handshakes, 2.7 million refusals, 205,572 unknown
  outcomes and 61 elections won, for 175,199 saved sends. 105 of 256 shards had no leader.

The difference from the first test was that the node's core thread no longer had a core to itself.

## The loop
Socket threads take the CPU, so the core thread's rounds grow long. Peers call the node silent after
300 ms. That starts elections, ends calls as unknown, and tells standby connections to take over. Devices
resend and redial. Handshakes queue until they time out, after their CPU time has been spent. Every
mechanism that makes one node's death go unnoticed in 250 ms adds load when all nodes are slow.

## What was changed
| Where | Before | After |
|---|---|---|
| Failure detector | 300 ms, always | It doubles, up to 4 s, on false alarms and on the node's own late rounds, and fades in calm. |
| A node that reaches under half its peers | Sent all its devices away at once | Waits 3 s |
| A device that is refused for load | Each conversation retried by itself, within 400 ms | The whole device pauses its heavy calls, from 250 ms doubling to 4 s, and refuses them locally, so they stay definite refusals. |
| A device with a send waiting and no link | Redialled every 400 ms, with up to three dials open | Those waits stretch to four times after eight failures. |

## Inside the node
A node refused calls once 20,000 were open. But that limit comes after the signature check, so a saturated
socket thread never reached it and just let sockets fill. So socket threads learnt to refuse messages unchecked,
once they had waited 100 ms to be read for 250 ms on end. Offered 120,000 a second by senders that resend their
whole window at each refusal, three nodes that could carry 52,700 still saved 35,000.

That was on ten cores. The wrong guess had been that overload is a matter of queues. On one core it is a
matter of who gets the CPU.

| Link in the loop | Change |
|---|---|
| The core competes as an equal with the threads that bring it work | Socket and read threads run at niceness 4, handshakes at 8. The core only has the work that they bring, so they can't starve. |
| 20,000 open calls are three seconds on one core, and a device doubts its node after one | A gateway keeps open only as much as it ended in the last 250 ms, and at least 2,048. While it is full, socket threads refuse messages before checking them. |
| All handshakes progress together | Devices take turns at the key exchange. One that has waited 2 s, or hung up, costs nothing. Peers and operators are known by their ALPN name and don't queue. |
| A link that was silent for 5 s was closed, which starts elections at once | 15 s. |

The floor of 2,048 is there for failover: work for a frozen node's shards stays open for a few hundred
milliseconds, and must not get other shards' messages refused.

Failure detection and the devices' retries were made to back off at the same time, so these runs don't say how
much each change did.

## Measured on one machine
Three nodes, each pinned to one CPU of a busy machine, 7,968 devices, 4,000 messages a second with 15 s at
40,000: 38,400 a second were saved in those 15 s, none was left unconfirmed, and the checker found nothing. The
p99 was 3.1 s then, 262 ms in the next 10 s, and 43 ms after, against 24 ms before. That load is only just over
capacity. With 32,000 devices the run was cut off before its report, with no call unconfirmed and no shard leaderless.

## Measured on separate machines, after all of it
The same run that had collapsed (six nodes of one core, `overload.toml --scale 4`) now ends with no violation in 35
million shows and every shard in place. It does not meet its goal.

| | Before | After | Goal |
|---|---|---|---|
| Saved a second at twice capacity | Collapsed | 26,200: 65% of the 40,600 that a ramp had found | 80% |
| Back to normal after the load drops | Not in 4 minutes | Between 30 s and 90 s | 10 s |
| Setting the run up | 190 s | 260 s | |

Part of the second miss is arithmetic: the generator offers every refused send again, so 800,000 were still owed when
the load dropped, and 17,000 to 22,000 a second of spare capacity needs about 40 s for them. Part of the first is that
the ramp had a sixth of the devices; the capacity for this population was not
measured. Admission by delay also made bulk catch-up slower, as the setup shows. The two-million-connection run was
not repeated.

## The second round

### Reproducing it small
Three nodes shared one CPU of a very busy machine, with `overload.toml --scale 0.5`: 10,000 a second against a
capacity of about 4,500. Each row is one run and adds to the one above, so small differences mean nothing.

| Change | Saved a second: overload, next 10 s, next 20 s | Connections at the end, of 3,900 |
|---|---|---|
| None | 2,930, 4,650, 3,770 | 2,030 |
| X25519 listed first | 4,650, 5,150, 2,870 | 2,070 |
| No refusal after the signature check; a floor that sinks; two messages a conversation | 4,530, 3,510, 3,350 | 1,850 |
| X25519 alone | 3,430, 2,340, 1,770 | 5,710 |
| Reads get a sixteenth of the room, down from a quarter | 3,740, 2,040, 2,430 | 5,550 |
| A send with under 3 s left is refused | 3,280, 1,330, 1,860 | 6,050 |
| Slow start after a pause; catching up is put off | 4,410, 3,290, 2,920 | 4,720 |

- **The lasting collapse was in handshakes.** Ordinary reconnects failed, a thousand dials a second timed out, and the
  count of connections kept falling after the load had gone. The profile showed P-384: `rustls` prefers it, and a node
  takes it whenever it is offered, so listing X25519 first did nothing. Offering nothing else halved the handshake
  threads' time in calm, and ended the failures.
- **That made the figure worse.** A cluster that has lost half its devices has fewer to push to, and no one catching
  up. With them all connected, their reads and refusals took the CPU instead.
- **Refusals grew with the backlog.** After each pause a device offered every conversation's queue again. Slow start
  cut refusals from about 11,000 a second to 3,500.
- **A backlog's head is always near its deadline.** Sent anyway, it ends unconfirmed and costs a fence. Refusing it
  earlier did not remove the fences here, so that guess was at best part of the cause. On separate machines a node saw
  five fences in a whole `surge` run.

### The 65% compared two populations
`overload.toml --scale 4` has six times the devices and five times the reconnects of the ramp that found 40,600.
`surge.toml` has the ramp's population. Six separate nodes of one core, 80,000 a second between spells of 12,000:

| | Before | After (`5363d71`) | Goal |
|---|---|---|---|
| Saved a second, 5 s surge | 41,300 | 52,100 | 32,500: met by both |
| Back to normal after it | 9 s | 7 s | 10 s: met by both |
| Saved a second, 15 s surge | 47,200 | 45,100 | 32,500: met by both |
| Back to normal after it | Not in 40 s | Not in 40 s | 10 s: missed |

Both builds saved more than the ramp's 40,600, so that was not quite the most. Against the best 5 s seen, 45,100 is 87%.

No store can meet the last row while every refused send is offered again. After 15 s at twice its capacity C it owes
15 C, and it has 0.7 C to spare: 21 s. We take about twice that. The generator waits up to 8 s after a refusal, and
devices that return meanwhile have thousands of messages to read, which took up to a third of each node's core.

### `overload.toml` itself
The first three ran side by side on different machines, with four generators each, and all three are void: the
generators lagged by 41 to 228 ms. None had a violation.

| Build | Saved a second: overload, next 10 s, next 20 s | Slowest 1% of the overload's sends | One node's 5,300 connections became |
|---|---|---|---|
| Before | 23,400, 30,600, 30,600 | 75 s | 2,200 |
| After | 17,600, 20,600, 18,900 | 69 s | 7,900 |
| After, but one probe and then whole batches | 16,000, 20,000, 18,800 | 71 s | 7,800 |
| After (`9386c11`), twelve generators, valid | 18,700, 24,900, 19,400 | 71 s | 8,000 |

So the new build saves fewer in the overload, and clears the backlog at about the same time. It stays connected, and
the generator keeps a device online until its sends are saved, so each message had two to three times the pushes.

A ramp of 10 s steps on that population (`7167b79`, eight generators, valid) saved at most 19,700 a second, and fell
behind from 16,000. So this workload offers four times what the cluster can carry, and 89 to 95% of that most is saved.
The old build's capacity for it was not measured, and may be higher. Both builds lose half their rate for about four
seconds in each such run, when the nodes seem to flush and compact at the same moment. That was not worked on.

### On `5d0d0ab`
The ramp, made longer, found 45,400, so `surge.toml` now offers 91,000. The cluster saved 48,900 a second in the short
surge and 41,400 in the long one. It was normal again 15 s after the first, and over 40 s after the second, so the 10 s
goal is missed for both. `overload.toml` saved 16,200, 20,000 and 17,600.

What limits recovery is that spare capacity is never all used. In the last seconds of a backlog the cluster saved 14,000
to 25,000 a second, while the last devices sat out their pauses: up to 4 s in the client and 8 s in the generator. A node
that told its devices when it had room again would shorten that. It was not built.

With the cheaper handshake, 1,200,000 devices connected to 96 nodes on those same 96 vCPUs in 34 s, 128 at a time from
each generator. Two million were not tried again.

## Using the spare capacity
The last section blamed slow recovery on devices that sat out their pauses while the nodes had room. Two designs were built.

| Design | Result |
|---|---|
| No pauses: a send window that each refusal halves (`115a4ce`) | It saved fewer messages. A burst from one device is cheaper to serve than a trickle from each. Its figures were not kept. |
| **The node spaces out returns** (`76dca4a`): each refused device is told to come back 2 ms after the one before, within 0.25 to 4 s | Chosen. Pauses shrink with the crowd. On one machine, recovery took 6 s in place of 8 after the short surge, and 35 s in place of over 45 after the long one. |

The same commit stops a device that is catching up from asking again for entries that it already holds. Since `115a4ce`, a refused page
no longer pauses that device's sends.

On six separate nodes of one core (`54c8ed6`), the ramp found 96,500 a second, and `surge.toml` offered 197,400 between spells of 12,000.

| Surge | Saved a second | Normal again after | The least that any store of that capacity needs |
|---|---|---|---|
| 5 s | 97,300 | 8 s | 6 s |
| 15 s | 92,300 | 31 s | 18 s |

So the goal of 10 s holds for the short surge, and can't for the long one. For the first 21 s of that recovery the cluster saved about 83,000
a second, 86% of its most. The rest is a tail of devices that the generator holds back for 8 s after their fourth refusal. We left that pause as it is,
since shortening it would improve the figure and not the product.

On `6fe8594`, other machines carried only 80,700, and the same 197,400 took 11 s and over 40 s to clear. (The long surge saved
80,658 a second and the ramp 80,704, so they agree by chance.) We suspected the change to
[the beat](keeping-a-beat.md#the-beat-was-tuned-to-one-processor), and ran both builds on the same machines. It was not that: `011045b` carried 79,000
and `6fe8594` 77,700, and after surges of 162,000 they needed 6 and 22 s, and 6 and 21 s. Recovery is steep in the excess, since devices that return meanwhile
add their backlogs to it.
