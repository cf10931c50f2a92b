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
leaves as an owner that exits does, and then stops. When it goes on, it joins the home again, and its own unanswered
commands resume as a follower's do. The stop can take 2 s with sends under way, and 10 s with a change that can't be
repeated.

The first fix caught SIGTSTP once the home was open, and then sent itself SIGSTOP. A model review broke it in four ways.

| What happened | Before | After |
|---|---|---|
| Ctrl-Z while the home was being opened stopped the process with a lock held. | 16 of 60 | 0 of 60 |
| A printing `sync` was stopped with the lock on `shown`, for which other readers wait with no limit. | 23 of 156 | 0 of 100 |
| A suspended `ui` kept its turn to send, so a second page's messages never left. A `watch` could keep its turn to tell news. | Always, for `ui` | Never |
| With no shell to resume it, as under `ssh -t`, the process stopped for good. The system drops a plain SIGTSTP there. | Stopped | Runs on |

The signal is now blocked from the start, except at the passphrase prompt. One thread waits for it, has the process give up
its turns, the device and that lock, and then lets the signal have its usual effect. Work that is dropped with a turn
begins again, so an event may be printed twice, and a page's message that was under way is unconfirmed until its next try.

The tests are `ctrl_z_on_the_owner_holds_up_no_other_command_and_costs_it_nothing` and
`ctrl_z_leaves_no_lock_behind_as_a_command_starts_or_prints` in `crates/cli/tests/binary/processes.rs`, and
`a_suspended_page_leaves_the_sending_to_another` in `unsent.rs`. They start the command in a process group of its own, as a
shell does. The last row was checked by a script only.

**Still open.** SIGSTOP and a debugger can't be caught, and the stopped process keeps its locks. Taking the device from
it would let two processes write one home, so no safe fix exists.
`a_suspended_owner_costs_a_timeout_not_a_hang` and `limit_a_send_gets_past_a_command_that_sigstop_has_stopped` show the wait, and that the error names the process. [A job in the background](bug-0.4-background-job-locks-its-home.md) was fixed later.

## Attempts to break it

Two senders and a `watch` on one home were given Ctrl-Z forty times, in random sets. Another command worked each time, all
1,600 texts arrived once and in order, and `watch` printed each incoming message once.

Fourteen runs of `sync` got SIGTERM behind a reader that had stalled in lines of up to 41 KB, and no line was lost. A
`watch` got Ctrl-Z five times while messages came. Each time another command's send was saved, and `watch` missed
nothing. The first case passes.
