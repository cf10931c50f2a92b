# Bug 75: SIGTERM did not end `watch` or `sync` behind a stalled reader

**How it showed.** With long messages, or with `--after` on a backlog, the command still ran 20 s after the signal.

**Cause.** The signal was looked at only while waiting for room before a line. That wait promised 4 KiB, `--after` skipped
it, and the write itself blocked.

**Fix.** All output is written in pieces of at most 4 KiB, which end at a line's end where they can, with that wait before
each. After the signal, a reader gets 0.2 s between lines and 5 s within one. A line that is cut is not counted as shown
([bug 29](bug-29-lines-that-were-never-written.md)). One limit of 0.2 s would have cut lines for readers that are only slow.

**Test.** `a_reader_that_stalls_in_a_long_line_neither_keeps_a_command_nor_costs_the_line` in
`crates/cli/tests/binary/crashes.rs`.

**Cost.** One `poll` for each piece.

**Still open.** Ctrl-Z on the command that runs the device still makes the home's other commands fail at their timeout.
The cure is to hand the home over on SIGTSTP, and it was not tried. `a_suspended_owner_costs_a_timeout_not_a_hang` shows
what happens now.
