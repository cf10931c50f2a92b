# Bug 17: one account could write a value too large to copy

## How it showed

An account wrote about 8,300 valid facts in two wide branches. The store packs 4,096 of a journal's records into one
value, which came to 35 MB. A node with an empty disk was then never rebuilt, and each try closed the link that all its
other shards use. With branches twice as wide, every backup failed with "a chunk is too long".

## The cause

A part of a copy ends after about 1 MiB, but never within a value. A link takes frames of at most 32 MiB, and a backup
took chunks of at most 64 MiB. Nothing bounds a value: besides a journal's volumes, an account's past in a conversation
and a shard's outbox are single values too.

## The fix

The limits were taken out of the way of stored data, since bounding each kind of value would leave the next one open, and
would not help data that is already stored.

- A part of over 2 MiB travels in several frames, one at a time, and the receiver joins them. Nothing else about a copy
  has changed.
- A backup's chunk may be as long as its four bytes of length can say, which is also the most that the tree can hold in a
  value. Memory is taken as the bytes arrive. The limit stays for the chunks that are read before any checksum has
  vouched for their length.

Splitting values into pieces of their own would have changed the cursor, the inventory and the backup's format, and the
receiver would still have had to hold the whole value to store it.

## Tests

`a_value_of_any_size_is_copied_in_small_frames` in `crates/replica/tests/sim/copies.rs` copies 40 MB in one value, over a
link that breaks on the way. `a_value_of_any_size_is_backed_up_and_read_back` in `crates/server/src/archive/tests.rs` has
one of 70 MiB.

## Cost

Two new messages between nodes. No stored format has changed. A copy or backup holds a few copies of its largest value in
memory, outside the node's budget, and a copy that is broken off within a value sends that value again. The time that a
wide journal costs in `apply` is another bug, 55.

## Attempts to break it

A model review ran 20 simulated copies of a 40 MB value. Each met ten of these: a broken link, a kill or pause of any node, and a new value under
the same key. All ended with equal states, and no frame reached 4 MiB. The backup's side was only read.
