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
We reran the case, and otherwise only read. Nothing in a running node writes to standard error except through the queue,
and the queue's counts hold when lines are dropped. We found no fault.
