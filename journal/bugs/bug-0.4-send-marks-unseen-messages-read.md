# A send marked messages as read that no one had seen

**Found by** a model that tested groups.

**How it showed.** A new device printed 300 messages and answered, which marked its unprinted history as read. A send after an unblocking did the same to what the block had hidden. Both sent false receipts.

**Cause.** A send looked at the last 256 messages, and assumed that all before them was printed too. It also took every position up to the home's place for printed.

**Fix.** Beyond 256, the first unread message must have been printed as well. `sync`, `watch` and `history` note what a block hides, and a mark stops before that until it is printed.

**Test.** The last two tests in `crates/cli/tests/binary/receipts.rs`.

**Cost.** A send behind more than 256 unread messages walks the index once. A batch with a blocked account's message costs one more write. Neither was benchmarked.
