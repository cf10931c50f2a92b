# A leaving that was replayed after an upgrade stored other bytes

A model review found it, and a replay of recordings showed it.

## How it showed
After an upgrade, one replica replays commands that another has already flushed under 0.2.0. The store of 0.2.0 was run under its own tests, and 139 shards' commands, keys and history records were recorded.
The present store replayed them. Shards in which someone had gone from a group ended with a different row for that account. No later command depended on the difference, but replicas are meant to hold the same bytes.

## The cause
The row gained the generation at which the account left, and a command of version 1 wrote that too.

## The fix
Such a command no longer writes it. The store finds it in history, as it does for a row that 0.2.0 wrote. All 139 recordings now give the same keys and records.
One answer differs, and no one hears it: a stranger's entry in a one-to-one conversation is called stale, and no longer denied.

`commands_of_version_0_2_0_give_the_bytes_that_they_gave_then` replays eleven of the recordings, and fails without the fix. They hold none of the commands `Abandon`, `Release` and `ReserveOffer`.

**Cost.** None.
