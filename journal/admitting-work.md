# What a node does with more than it can carry

## The first version, and why it wasn't enough
A node refused calls once 20,000 were open. But that limit comes after the signature check, so a saturated
socket thread never reached it and just let sockets fill. So socket threads learnt to refuse messages unchecked,
once they had waited 100 ms to be read for 250 ms on end. Offered 120,000 a second by senders that resend their
whole window at each refusal, three nodes that could carry 52,700 still saved 35,000.

That was on ten cores, where the core thread always had one to itself. On six nodes with one core each, 15 s at
twice their capacity brought the cluster down, and four minutes later it was still down. One node had failed
172,000 handshakes, left 205,000 calls unconfirmed and won 61 elections. Its core thread got 30% of the CPU.

The loop: a starved core misses heartbeats; peers call it silent and hold elections; devices reconnect and
resend; thousands of handshakes share the CPU and all time out after their work is spent; the core starves more.
The wrong guess had been that overload is a matter of queues. It was a matter of who gets the CPU.

## What changed in the node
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

## Measured
Three nodes, each pinned to one CPU of a busy machine, 7,968 devices, 4,000 messages a second with 15 s at
40,000: 38,400 a second were saved in those 15 s, none was left unconfirmed, and the checker found nothing. The
p99 was 3.1 s then, 262 ms in the next 10 s, and 43 ms after, against 24 ms before. That load is only just over
capacity. With 32,000 devices the run was cut off before its report, with no call unconfirmed and no shard leaderless.
