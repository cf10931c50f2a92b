# A status that can be acted on

## The problem

An operator reads "healthy" as "I may stop a node". In 0.2.0 that was untrue in several ways. A node whose fsync never returned
kept sending heartbeats, so a minute later `cluster status` exited 0, and stopping a second node stopped every shard. A cluster of one had "0 short
of a replica". A voter far behind its leader counted in full. And in the other direction, shards were called unavailable while every send was saved,
because only the operator could not reach their leader.

## Finding a hung disk

The host already gave up leadership when one write took over a second. It now says so in its heartbeats, and such a node counts as no
replica. That leaves the idle node, which writes nothing and so never finds out.

The first plan was a write every two seconds. It leaves a window in which status is wrong, and it would end the rule, which a test holds, that
an idle cluster writes nothing. So the question makes the write instead: a report or a health check waits until one write has finished, or is overdue. It joins a
write that is under way, so a busy node pays nothing, and the gap between writes bounds what a flood of checks can cost.

Following the hung node through a move showed a second bug. A leader keeps a departing voter while it answers and the voters don't all keep up. A hung voter
answers and never keeps up, so it could never be removed, and its shards stayed at four voters of which three worked. It now counts as down there, and
after five minutes it is replaced like a dead node.

## How far behind is too far

A count of entries raises false alarms on a busy shard, and says little about a quiet one with large messages. Comparing the nodes' reports compares different moments.
The leader's last flush is a line that already exists: a working voter is well past it, and the log after it is bounded by `flush_after_bytes`. A voter short of that line is not healthy.

## Alarms that can't be cleared

Some clusters are fragile by their layout. An alarm that the operator chose, and can't clear, teaches them to ignore alarms.

| Layout | `status` | `wait` |
|---|---|---|
| Fewer nodes than `--replicas` | Exits 4, since the cluster is not what was asked for | Returns, since no wait would help |
| `--replicas 1`, or a zone that holds a majority | Exits 0 | Returns |

In each case both commands name every node and zone whose loss would stop shards.

`/health/ready` serves two kinds of caller. A balancer must not see it fail on all nodes at once, so moves and a few leaderless shards don't count. An orchestrator
stops the next node when it passes, so it fails after a start until the node's replicas vote. It can't speak for the other nodes, which is why `/health/safe-to-stop` exists. That check
is cautious: it fails while any shard is short of a replica, even one that this node has no part in.
