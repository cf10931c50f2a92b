# Three of the operator's tasks need a step by hand

An independent model tester found these, on real processes. None loses data, and the first two are fixed.

## A restore's load that is cut short can't be repeated
After Ctrl-C in `node join --backup`, a repeat refuses the half-filled data folder, and says to empty it. That works. Version 0.2.0 does the same.
The load can't tell its own unfinished data from a node's. A note beside the data would do, but the command would then erase a data folder on that note's word, and a stale note could cost a live node its data. So the note is in the data's own log, and counts only while that log knows of no cluster.
`a_restore_that_was_cut_short_is_finished_by_a_repeat` shows it.

## A running follower does not find nodes that have all moved
It reads the operator's folder once, and later learns addresses only from nodes that answer. `cluster status` says that the backup has stopped.
It now reads the folder again while it is behind, and takes only the addresses that have changed there, since the others may be older than its own. `a_follower_finds_nodes_that_have_all_moved` shows it.

## Programs of 0.2.0 blame other things
Against upgraded nodes, an old `send` times out and blames the network, although an old `sync` says to upgrade. An old `cluster status` blames an old disk, and can't read the operator's folder once the new program has saved it.
A cure would be code that exists only for old programs. The changelog now says to replace the operator's program too, and what an old one prints.
