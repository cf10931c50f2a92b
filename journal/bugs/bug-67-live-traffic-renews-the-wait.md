# Bug 67: with one shard down, traffic elsewhere kept commands waiting for ever

**How it showed.** One group's shard had no majority, and someone wrote once a second in another group. `history`, `sync`
and `block` with `--timeout 3` had not ended after 30 s.

**Cause.** Commands sync first, and that started its time limit afresh whenever the device had stored any message.

**Fix.** The client lists what each conversation has left to read. The wait is renewed only if some conversation has less
left than at any time since the command first saw it have a backlog. Live traffic can do that once for each conversation
at most. Besides, `block` no longer exits 4 when it is saved and only the sync after it fails.

**Options.** Counting messages that are dated before the command began compares two clocks. One total for the device would
have hidden a backlog that is learned of late, as when a shard comes back.

**A wrong step.** The fix of [bug 27](bug-27-old-block-list.md) brought the hang back for `sync`. With the own chat's
shard down, each batch waited 3 s, and the reader, which went on until it found the inbox empty, never did. It now stops
after a batch that is not full.

**Test.** `a_backlog_counts_as_progress_once_and_live_traffic_never_renews_it` in `crates/app/src/reading.rs` checks the
rule. No test in the project takes one shard down under the command line.

**Cost.** A conversation that grows faster than it is read now ends a `sync` with exit 4. A command about one chat still
waits out its time limit for the others.

## Attempts to break it

The first case passes, also now that readers wait for the blocks. On five nodes with only the own chat's shard down and
`--timeout 3`, `history` ended after 3.0 s, and `sync` after 6.3 s with exit 4.
