# A purge of the log stops a node

This is fixed. It was seen once, while three nodes with two lanes each were making the lab's circles on an overloaded machine, and kept finding each other slow or silent.
One stopped with "the disk failed: the log could not be synced", and ran again when it was restarted.

No sync had failed. `raft-engine` 0.4.2 had panicked in `MemTable::rewrite` (`memtable.rs:455`), under `purge_expired_files`, and `replica`'s `disk/wal.rs` takes every panic for a failed sync.

## The race

1. A purge lists a shard's old entries, and moves them to another file in batches of 128 KiB. It holds no lock in between.
2. A new leader's entries replace some of the first batch.
3. The library sees that, and leaves those where they are.
4. For the next batch it asserts that the entry before it has been moved.

The same happens if the shard's log is emptied or removed, and then filled again at those indexes. `entries_may_be_replaced_while_a_purge_moves_them` holds a purge after its first batch and plays all three. It failed with that message before the fix.

## The fix

A write that replaces entries, or removes a shard's log, now waits for a running purge, and a purge waits for it. Other writes don't, so sends are not held up.

| Other option | Why not |
|---|---|
| Make every write wait | A purge takes at least two syncs, which every send would then meet. |
| Wait only if the replaced entries are in an old file | The write itself may start a new file, and so make them old before the library has noted it. |
| Catch the panic, and open the log again | We could not tell it from a failed sync, after which a node must stop. |

The wait holds up that lane's other writes too. It needs an election that drops entries during a purge, and we have not measured it.
