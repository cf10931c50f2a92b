# On a slow line, `sync` never got anywhere

An independent model tester found it, on real processes.

## How it showed
At 240 kbit/s with 1,500 waiting messages, each `sync` downloaded 300 KB, threw it away and exited 4.

## The cause
A sync went on past its timeout only if a backlog had shrunk, which takes a whole page. A page is about 400 KB, which took longer than the timeout.

## The fix
The session notes when two reports of arriving bytes come with no whole frame between them. Short frames, such as live messages, don't cause that. A sync whose time is up goes on if it has a backlog, and such a frame was arriving on the present connection in the latter half of the timeout.
It does so at most six times before the backlog must shrink, so a line that keeps breaking, or a node that trickles for ever, still ends the command.

Smaller first pages were considered. They would cost round trips on every good line, and would only move the rate at which this happens.

The tester's case now ends well at its first try, in 20 s. `a_sync_outlasts_its_timeout_only_while_a_page_comes_in_and_not_for_ever` and `only_a_frame_that_takes_long_counts_as_a_trickle` show it.

**Cost.** A sync that trickles and never shrinks its backlog ends after seven timeouts. Short answers still queue behind pages on such a line, so a removal may need a longer `--timeout` while a backlog is being read.
`known_issue_a_removal_does_not_queue_behind_a_backlog_on_a_slow_line` shows that: 522 KB are sent ahead of the removal's answer, which takes 17 s at 240 kbit/s.
A cure needs a second connection, or reads that are sized to the line's rate. Neither was tried.
