# `watch` said `online` before it had caught up

## How it showed

Repeating `check local` under load found it, once in ten runs. A `watch` said `online` 1.6 s after a lost majority had returned, and printed a message from before the outage 1.3 s later.

## Cause

This is from the record and from reading. The device kept its connection to the one node that was left, so it counted as synced throughout. `watch` said `offline` only because a message waited for the blocks, as it has since
[the last fix of bug 27](bug-27-old-block-list.md). It said `online` as soon as that wait ended, although another shard had yet to be read.

## Fix

After such a wait, `watch` syncs before it says `online`, as it does before `ready`.

**Cost.** One more sync after an outage.

## Tests

`a_watch_that_has_waited_for_the_blocks_is_online_only_once_it_has_synced` uses a model of the device, and fails without the fix. No second model has tried to break it.
