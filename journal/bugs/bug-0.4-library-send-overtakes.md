# A send on the library overtook an earlier call

**Found by** a model that built bots from the manual.

**How it showed.** A send by id passed an earlier send by title. It also passed a removal by title, and the removed member read it.

**Cause.** A command waited only behind those that named their conversation in the very same way.

**Fix.** It waits behind each that may turn out to name the same conversation. Holding it behind all would let one lookup on a dead shard stop every send. One whose time is up goes to its conversation, which alone knows whether an earlier try may be saved.

**Test.** The last two tests in `crates/sim/tests/chats/titles.rs`.

**Cost.** A send to a group waits for an earlier one by any title until the device has heard what has moved.
