# One cursor crashed a majority of nodes

**Found by** a model that tested gateways with a client of its own.

**How it showed.** Any account asked what had changed since a cursor that named place 2^64 - 1. The shard's leader
panicked. The gateway asked the next leader, which died too.

**Cause.** The store read the range from that place to the next, which wrapped round, and a map's `range` panics on a
range that runs backwards. Earlier fuzzing treated cursors as opaque bytes, so it never got that far. The worse fault
was that any panic in a query ended the node, and that a gateway repeats a query whose node has died.

**Fix.** The range saturates, and history in memory takes a backward range as empty, as history on disk does. Such a
cursor now counts as one from another history. Queries and their reads of history also run under `catch_unwind`. One
that panics is answered as unknown, which no gateway repeats and no device takes for a verdict. A denial would not do,
since some plans read one as "this device is out". A panic while applying a command stays fatal, as state may be half changed.

**Test.** `crates/sim/tests/boundaries.rs` makes signed-in calls about real chats, with boundary values in their
numbers, lists, signed entries and cursors, with overflow checks on. It fails on a panic or an unknown outcome. It found
this overflow on its first run.

**Cost.** None in ordinary use.
