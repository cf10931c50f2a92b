# Tuning in the wrong unit stopped rebuilds, with no word of the cause

## How it showed
While trying to break [bug 71](bug-71-copies-start-again.md), a model review set `copy_bytes_per_s` as if it were in MiB, and `silence_ms`
as if it were in seconds. Either kept every rebuild from ending. A very high rate made a node panic.

## Cause
Nothing checked those settings, and the rate was multiplied without a bound.

## The fix
A node refuses such values when it loads its settings, and names the setting and its unit. The product saturates.

## Tests
`tuning_that_would_stop_shards_or_rebuilds_is_refused_by_name` in `crates/server/src/settings.rs`, and
`a_copy_ends_at_the_highest_rate_that_settings_can_hold` in the replica simulator.

## Cost
Settings with `silence_ms` under 10, `copy_bytes_per_s` under 10,000 or `max_command_bytes` under 1,024 must be changed before the upgrade.
