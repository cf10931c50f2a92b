# Moving devices off a silent node

## The problem
A node that freezes or is cut off closes no connection. The other nodes notice in 300 ms and elect new
leaders, but a third of all devices go on listening to it. The goal is that no send or delivery stalls for
more than 700 ms, theirs included. A device that only pings now and then stalled for 15 s.

## Options
Both were built, on one session: a link in doubt is given up only once another is open, and whatever was
in flight is then sent again there under the same ids.

- **Keep-alives and hedged sends.** Ping after 250 ms of silence. After 250 ms more, dial another node,
  and use it unless the first has spoken meanwhile. Last in commit `3a3af2e`, as `--failover keep-alive`.
- **A standby.** Hold an idle, signed-in connection to a second node. That node already exchanges
  heartbeats with the first, and says when they stop.

`lanternpost-lab versus freeze kill --only lanternpost --secs 8` at that commit: 3 nodes on 10 cores of an
otherwise idle 32-core EPYC VM, 8,000 devices, 1,000 sends a second. Ranges of three alternating runs,
none with a violation.

| Until shown on every device | Keep-alives | Standby |
|---|---|---|
| Freeze: longest | 915-1,253 ms | **449-460 ms** |
| Freeze: p99 | 583-870 ms | 314-333 ms |
| Freeze: server cores busy | 2.9-3.3 | 1.4-1.8 |
| Kill: longest | 700-886 ms (void) | **191-218 ms** |
| Kill: p99 | 368-610 ms (void) | 64-85 ms |

The keep-alive kill runs are void because the generator fell behind. It is making the same 2,700
handshakes as the nodes, so real devices would do somewhat better.

## Why the standby
It is twice as fast and costs half the CPU. Its price is a second connection's memory on the nodes, which
only devices in the foreground need pay: `Failover::Background` has none.

The wrong guess was that the two would differ only on a freeze, since a kill closes connections and needs
no detection. But the handshakes are the larger cost. Without a standby, thousands of devices begin TLS
with the survivors at the moment when those are taking over the dead node's shards. With one, that work
was done earlier and spread over seconds.

## What failed along the way
1. **Promoting a standby that was dead too.** When the device's own network vanishes, both links are
   silent. It switched to the standby, waited on that with doubled patience, and found the other nodes
   marked as failed. The simulator's worst time to agree was 29.3 s, against a promise of 30. A spare must
   now answer a ping first, unless it is the one that reported the silence. With idle pings at 15 s
   instead of 20, the worst of 1,500 seeds was 22.0 s.
2. **The gap before the standby exists.** Chaos runs showed stalls of 6 to 8 s when a freeze came just after
   an outage. The back-off from the outage was still running after the sign-in, so no standby was dialled,
   and nothing else was watching. A sign-in now ends the back-off, and a device with no standby pings each
   second. That still left a send from a device that had just connected waiting 1.6 s, so an answer
   that is 200 ms late now has the standby dialled at once. Being wrong about that costs nothing: it is the
   other node that decides. In the gap, normally under 2 s, a device that only listens can still lose 1.2 s.
3. **Slow links.** A page of history is one frame of up to 512 KiB, and a device hears nothing until it is
   whole. A fixed timeout would switch nodes for ever on a slow link, so the wait doubles with each switch,
   while a call is open.
