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
