# Splitting the node's state, and a design for several cores

One thread did 47% of a node's work, so a node could use little over two cores. The aim is a node made of like cores, each
with its own sockets and shards. In the way stood two types that every file could reach into: `Node`, with 35 fields and
about 134 methods, and `Host`, with 27 fields, 29 more in its `Context`, and about 155 methods. Nobody could say which state
belonged to a core and which to the node. This is the step that says so. It adds no thread.

## What was split

| Type | Owns | May use |
|---|---|---|
| `Gateway` | Sessions, calls, plans, routing, rounds, following, pushes | `ClusterView` (read-only), links, outputs |
| `Shards` | Serving, feeds, presence, the outbox, reconciling, open rounds | The host, the time (read-only), links, outputs |
| `shard::Backups` | Markers, held logs, and what backups cover | The same |
| `Timekeeper` | The date and the running time | Links |
| `NodeControl` | Identity, the map, peers and liveness, the directory of leaders, speeds | `Shared`, and the trait `Replicas` |
| `RaftHost` | Groups, flushes, copies, repairs, the scrub | `NodeControl` (read-only), `Shared` |
| `Shared` | The `LogWriter`, the peers' outboxes, events, budgets, the random generator | |

`Node` keeps 9 fields and `Host` 3. Both only set the order of a turn, and pass calls on. Each part gets the rest of the
node as a borrowed `Context`, so the compiler enforces the last column. `crates/sim/tests/layers.rs` checks that the
top-level modules of both crates have no cycle, and so that `gateway` and `shard` never name each other. It does not look
inside a module: the gateway's 113 methods still share its 24 fields.

The operator's code left the server too. `admin` has the commands and the backups on disk, and `devcluster` has the local
cluster. The program `lanternpost-node` went to `devcluster` with its tests, because it includes the `dev` command.

### Choices

- **Errands are values.** The outbox and reconciling belong to a shard's leader, but their work goes to other shards, through
  the gateway's router and its admission. A second router would have duplicated the retries and changed the order of work.
  So a shard hands over an `Errand`, and hears whether it succeeded.
- **The control gives orders.** Learning of an incarnation must fence every group before the next item of that frame is
  read. Such steps are now the seven variants of `Order`. They are obeyed at once, since a queue would have reordered
  events. They are also the full list of what the control must broadcast to cores.
- **The log's writer is the node's, not a core's.** Cores are to share one sync, and the old-disk check counts the writes
  of one log.
- **The view is borrowed, not copied.** A copy would be a turn out of date, which is a change of behaviour, and one to make
  with the cores.
- **`Group`'s recovery flags stay flags.** `limping`, `went_alone`, `struck_out` and `removed` are set by different events
  and hold together in most combinations: a limping replica can be in doubt, and can then be removed. One state machine would
  be their product. The part that is a sequence, `Doubt`, already is one. This was judged by reading, and not built.

The compiler found one hidden write. Opening a group swapped the node's own incarnation for a blank one, and put it back
afterwards. It is now an argument.

### How we know that nothing changed

`lanternpost-sim MODE --seeds 20 --digests` prints a digest of every frame and its time. All 220, for 11 modes, were equal
before and after `4a297f5a`, and again around `2548dd22`. To keep them so, the sweep still alternates between the parts in
its old order. The cost in CPU was not measured.

## What rests on the order of a link

`World::set_straggler` lets everything overtake one kind of message. `tests/cluster/link_order.rs` plays one story for each
rule, first on an ordered link and then with that kind 400 ms late.

| Rule | With the order broken |
|---|---|
| Presence precedes rounds | A device that has just been told that it is current is never pushed the next message. |
| Markers precede later work | A backup's cut has an account's standing at a conversation, but not the registration by which a removal would reach it. |
| Answers precede pushes | The sender is pushed its own messages. Every device still holds each once. |

We also made each kind 50 ms late throughout seeds 0 to 49 of three modes. With nothing late, all 150 passed.

| Late | Seeds that failed: `cluster` | `returns` | `follows` |
|---|---|---|---|
| Presence | 0 | 1, with a message never shown | 0 |
| Markers | 0 | 0 | 3, with a shard that a removal would miss or that has another epoch |
| Answers | 0 | 0 | 0 |

We had taken all three for rules of safety. The third seems to be only an economy: a sign-in keeps a removal that overtakes its
answer, and a device takes its own entry from a push. That is evidence and no proof, so the design below keeps this order too.
Random stories notice the other two rarely, which is why they are scripted.

A gateway used to remember only the last `Saved` answer, so the delivery had to come next. The plan was to put the ask's
ticket into the delivery. But the answer and the delivery already share a name, the entry's place with its running hash, and
a ticket would have had to be carried through multi-step plans to reach the connection. So `Told` keeps answers by place,
for one to two sweeps, and no message changed.

## The design for cores

This was the plan. [A hub and cores](a-hub-and-cores.md) and [spreading the shards](spreading-the-shards.md) say what was built instead.

| Each core | Once for the node |
|---|---|
| Its devices' sockets and TLS, and a `Gateway` | Accepting and handshakes |
| `Shards` and a `RaftHost`, for the shards with `shard % cores == core` | `NodeControl`, `Timekeeper`, `Backups` and the map's group, all on core 0 |
| Its random generator, tokens, events, and a share of each budget | The `LogWriter`, with its thread; the threads for flushes and reads |
| A buffer for each peer, and one of log operations | One link to each peer |
| A snapshot of the view, replaced between turns | The summary of each shard, and the table of presence |

Nothing on disk names a core, so their count may change between starts.

**Addresses.** A peer never needs to know another's count of cores. Whatever is for a shard (`Ask`, `Follow`, Raft's items)
names the shard, and the receiver picks the core. An answer's ticket carries the asking core in its low bits. A node follows
each shard once, from the core that would own it, and that core keeps the summary and hands each delivery to the cores with
its readers. If a connection moves at sign-in to the core of its account's shard, the account's rates, quota and presence
need no sharing.

**Order.** A core appends its buffer to the link at the end of its turn. One reader takes a link's frames in order, and
puts each message in the inbox of its core. An inbox is one queue for all senders. So a message that was sent *because of*
another comes after it at every core that gets both. The three rules then hold as follows.

1. *Presence.* The reader applies it to the shared table before it passes on anything later. A gateway's presence and its
   round leave from one core, in order. A round goes to every core, and its answer leaves when the last has given its part,
   behind the feeds of all. At the asker, a summary that another core has yet to update only fails the existing check of its
   index, and the shard is asked.
2. *Answers.* The answer goes straight to the asking core, and the delivery goes there later, by way of the following core.
3. *Markers.* The reader puts a marker in every inbox, and each core notes its own replicas when it gets there. It then
   passes the marker on to the other cores and the links, ahead of its own later work; a repeat is dropped. That is the same
   algorithm, with a core as the process. The note for the follower is whole once every core has added to it.

**The log.** A core hands its operations to the writer and gets a write's number back. The writer takes all that has gathered,
syncs once, and tells every core the number. `Mark` goes on counting one log.

### What stands in the way

- **Groups read `next_write` before they hand anything over.** With several cores that write may already have left. Each
  core needs its own count of batches, which the writer maps to writes.
- **Orders are immediate.** `Fence` and `Distrust` must reach a core before the later items of the frame, which the inbox
  gives. But `Distrust` also drops what is unsent, and a fence must be obeyed by all before a question is answered. So buffers
  must carry the number of the last order that they follow, and the link must drop or hold the older ones.
- **Frames take their header as they leave.** It has the mark and the incarnation, so the link's owner must write it.
- **Heartbeats, `Terms` and `Status` are sums over all groups.** `describe` and `terms` are already a `RaftHost`'s part, but
  nothing merges them. A heartbeat must also stop when one core is stuck, or peers would see a live node that serves nothing.
- **The disk's lanes allow one job each, and one `RaftHost` assumes that it has them.** Slots are numbered by it, a purge
  waits for all its groups, `load` opens every slot, and the survey and the rate of copies are its own. `Storage` must be
  divided once more, into a node's scheduler and a core's flush.
- **`Shards` still holds `&mut Host`,** and not its own `RaftHost`. `Host` is the type to dissolve.
- **A hand-over between threads costs 20 to 36 µs if the receiver sleeps.** With N cores, a send crosses twice in all but one
  case in N. Cores must wake each other once a turn, and keep the [beat](keeping-a-beat.md), or light load will cost more
  than it does now.
- **The simulator has one inbox for a node.** Cores should first be values that it steps in a seeded order, with delays between
  them, under the three stories above. Threads come last.
