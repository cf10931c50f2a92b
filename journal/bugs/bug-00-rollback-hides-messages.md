# After a rollback, a reader silently misses messages

## How it showed

In 0.2.0, every node was put on an old disk, and as much was written again while a reader was away. The reader called itself current, and missed five saved messages.

## The cause

A device guessed at a loss from signs such as a lower head. A log that has grown back to its old length shows none of them.

## The fix

Every entry carries a running hash of its log. A device links each one to the last that it holds, asks the store about any that does not link,
and reads again only a conversation that has forked. [Noticing that a log has forked](../decisions/log-hashes.md) has the design.

## The tests

`a_reader_misses_nothing_however_much_is_written_again_before_it_looks`, `a_conversation_that_is_written_again_below_the_cursor_is_found` and the simulator's
mode `rollbacks`. `a_device_that_overlooks_a_fork_is_noticed` turns the rule off, to show that those stories then fail.

## What it cost

8 bytes in each stored entry, and about 26 more for each shard in a cursor. A log that has only grown costs no call.

## What is left

One corner still [rests on the store's clock](../decisions/log-hashes.md#history-that-a-device-never-saw), and devices [number later messages differently](bug-38-two-seqs.md#after-a-rollback).
