# A machine that was paused with its clocks acted on what it knew before

A model review found both forms. Nodes noticed a freeze by a clock that runs on, but a hypervisor stops every clock of a guest.

## It called messages saved after a restore
Two paused nodes woke beside a restored one, and served for 2.2 s, until their next dial. In four runs, 7 to 12 of 12 saved messages were lost.

No clock can show such a pause, but the link to the replaced node is found closed or reset. So whenever a link breaks, a node now looks at that address before its next output.
It waits 200 ms at most, and not the 2 s of a full look, since every node does this when a peer is killed. A dead process's port refuses at once.
Holding back only the answers to devices was the other option. It would have let commits go on, and then released their answers to a node that had been fenced.

`old_nodes_whose_clocks_were_paused_too_save_nothing_after_a_restore` shows it. If the replaced node was dead before the pause, no link breaks, and the next dial comes within 2 s.
That window can be narrowed, but [not closed](../decisions/what-no-design-closes.md).

Detours reopened this. They close a link after 5 s of silence, and a node that woke did so before it had read the link, so it never saw the close and never looked. The test then failed 35 times in 40.
The older limit of 15 s had the same fault, for a pause longer than the test's. Now silence is judged only up to a time since which every link has been polled, and the test passed 60 times in 60.

## It shortened the three days
The woken node's running time was behind by its sleep. A removal that it dated began that much earlier, and so did the account's other bars.

The review proposed doubting the count when the wall clock leaps or all links are lost. But a call that waits in a socket is dated before either shows.
So the leader now refuses a command whose time is a minute behind its own, or of another era, and the device asks again. A leader that has slept as well can commit nothing.
The shard's own last time would not do, since it notes the time only during a dispute. `a_node_that_was_paused_with_its_clocks_begins_no_wait_in_the_past` shows it.
