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

**Ctrl-Z.** Suspending the command that runs the device made the home's other commands fail at their timeout. It now
catches SIGTSTP, leaves as an owner that exits does, and then stops itself. When it goes on, it joins the home again,
and its own unanswered commands resume as a follower's do. The first try took the device back as soon as it had
signalled itself, and was then stopped holding it, because the signal reaches other threads later. It now waits for
SIGCONT. The test is `ctrl_z_on_the_owner_holds_up_no_other_command_and_costs_it_nothing` in
`crates/cli/tests/binary/processes.rs`. The stop can take 2 s with sends under way, and 10 s with a change that can't be
repeated.

**Still open.** SIGSTOP and a debugger can't be caught, and the stopped process keeps its locks. Taking the device from
it would let two processes write one home, so no safe fix exists.
`known_issue_sigstop_on_the_owner_holds_up_the_other_commands` shows it.

## Attempts to break it

Two senders and a `watch` on one home were given Ctrl-Z forty times, in random sets. Another command worked each time, all
1,600 texts arrived once and in order, and `watch` printed each incoming message once.

Fourteen runs of `sync` got SIGTERM behind a reader that had stalled in lines of up to 41 KB, and no line was lost. A
`watch` got Ctrl-Z five times while messages came. Each time another command's send was saved, and `watch` missed
nothing. The first case passes.
