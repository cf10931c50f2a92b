# Nodes whose log was not being read stopped the cluster

## How it showed
Two nodes logged to full pipes. When the third restarted, both froze at the line about its link, and ignored SIGTERM.

## The cause
Every thread, the core included, wrote to standard error itself.

## The fix
Lines go through a queue of 4,096 to a thread of their own. When it is full they are dropped, and the log says how many
once it is read again. Reports of panics take the same way. A node that ends waits 2 s at most for its last lines, and
one that fails exits 2 s later even if printing the error blocks.

## The tests
`a_log_that_is_not_read_drops_lines_and_later_says_how_many`, and on a real process
`a_node_whose_log_is_not_read_serves_and_stops`.

## What it cost
A node that is killed can lose the lines of its last moment.

## Attempts to break it
We reran the case. A node whose log was full or closed also ended with the right status when its start failed, and served
with `LANTERNPOST_LOG=trace`.

The follower of a backup had the same fault. It printed its events itself, and prints `behind` just when nodes are in
trouble. With a full pipe it then hung for good, and with a closed one it exited, so the backup stopped although the cluster
had recovered. It now prints on a thread of its own, goes on if that fails, and waits 2 s at most for its last lines. The cost
is that closing its output no longer ends it. `a_backup_follows_while_its_output_is_blocked_or_closed` shows it.

We then gave a follower one closed pipe, one full pipe, or `/dev/full`, for both outputs, with `LANTERNPOST_LOG=trace`, and froze all nodes for 6 s.
Each time it caught up afterwards, and exited with status 1 when its folder was moved.
