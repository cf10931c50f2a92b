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
