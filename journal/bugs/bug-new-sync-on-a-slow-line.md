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

**Cost.** A sync that trickles and never shrinks its backlog ends after seven timeouts.

## Short answers behind pages
A removal's answer still queued behind 522 KB of pages, which take 17 s at 240 kbit/s.

The session now lowers the limit of each read of a backlog, so that all open reads share a window of about a second of the line.
The window starts at 128 KiB, and follows the measured rate. It shrinks only if a page trickled in. A page that is late but comes
at once shows a busy node, for which more and smaller reads would be more work.

On real processes, with 3,000 unread messages at 240 kbit/s, the removal was confirmed in 4.6 s in one timed run.
`a_removal_does_not_queue_behind_a_backlog_on_a_slow_line` fails without the window. A deep backlog on a good line takes a few more reads at first. That was not timed.

We also considered hanging up to discard the pages. That would leave every open send in doubt.

That limit counted entries, whose size is unknown until a page has come, so a first page of long messages could still be a full one. `Read` and `Moved` now carry a limit
in bytes, which a page passes by at most one entry. `a_removal_does_not_queue_behind_long_messages_on_a_slow_line` fails without it.
