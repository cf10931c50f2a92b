# Failover without Raft's timers

## The problem
A killed node may stall its shards for 250 ms at most, a frozen one for 700 ms including its devices.
Idle shards must cost next to nothing, a busy machine must not cause elections, and a seed must replay.
`raft-rs` ticks each group, sends heartbeats per group, and draws its timeouts from a thread-local
generator that can't be seeded.

## Options
| | |
|---|---|
| Tick every group, and overwrite the drawn timeout with a seeded one | Work grows with the number of shards. A closed connection is noticed no sooner than silence. |
| Tick, but let idle groups sleep and wake them on a node's death | Two mechanisms, and the bugs live between them. |
| Never tick. One heartbeat per pair of nodes lists what the sender leads. | Chosen. The others were not built. |

One rule then drives every election: stand if no node that is up claims the shard. The same list is the
directory that gateways route by, so the two can't disagree. The drawn timeout is never read, which makes
seeding it moot. The host has to do what the ticks did: heartbeats for followers that are stuck or lack the
commit index, giving up a hand-over, and ignoring candidates while a leader is heard.

## Details that mattered
- **Order, not chance.** Replicas stand in the map's order, so votes don't split and there is no random
  wait. The second place in each shard is scattered, so a dead node's load spreads. (Votes did still split now and then:
  see [a-crowd-after-a-failure.md](a-crowd-after-a-failure.md).)
- **A claim before it serves.** A leader claims as soon as it wins, marked as not yet serving. Otherwise a
  slow first fsync would look like no leader, and elections would chase each other.
- **Own stalls don't count.** Timers run on time awake, at most 50 ms per round. After a machine-wide stall
  no node blames another.
- **Both directions.** A heartbeat says whether the sender hears the receiver, so a one-way cut is silence
  on both sides.
- **Keep the early pre-vote.** Followers notice a silence up to a heartbeat apart, so the first pre-vote was
  often ignored and had to be sent again. A freeze took 365-380 ms, and over 440 once routine heartbeats could
  wait 20 ms for a packet to share. The pre-vote is now answered as soon as the leader is given up, and the
  host wakes at the moment of silence, not the next tick.
- **No hand-over without room.** The first version handed over on a full disk even when a majority was
  full. The votes could not be written, and a shard that could still serve reads lost its leader.

## Figures
In the simulator (1-3 ms a hop, 0-3 ms an fsync, 16 shards, 3 to 5 nodes, 10 seeds), until every other node
knows a serving leader for every shard: 25-40 ms after a kill, 310-325 ms after a freeze. With fsyncs of up
to 400 ms and a 2 s stall of all nodes there was no election. A single node whose core thread stalls for
300 ms does lose its shards; from outside, that is a freeze.

## A fixed limit fed a collapse
Six one-core nodes were offered twice what they could carry for 15 s, and were still down four minutes later.
Starved of CPU, each looked silent to the others; elections ended proposals as unknown, devices reconnected and
resent, and that starved them further. The wrong guess was that not counting a node's own stalls was enough. It
covers a stall that all share, not nodes that stall in turn.

The limit now adapts. A node whose rounds keep coming late raises its own and tells its peers in its heartbeat,
and a false alarm doubles it for that link. One long stall adds at most 200 ms, so a freeze teaches nothing.
Leadership isn't rebalanced meanwhile. Witnesses still go by the usual limit. In the simulator, with five nodes
each stalled for about 400 ms at a time, elections in 30 s went from 23 to 0.
