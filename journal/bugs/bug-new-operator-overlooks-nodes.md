# The operator's commands overlooked nodes that were running, or could be

An independent model tester found all three, on real processes.

## `trust-disk` gave up nodes that answered as 0.2.0
With one node of three upgraded, the command called the other two out of reach, and gave them up while they served. Saved messages were lost once they were upgraded.
It took a node with no readable report for a silent one. It now refuses while any node answers as another version, as `restore` does.
`trust_disk_gives_up_no_node_that_answers_as_another_version` shows it. The cost is that such a node has to be upgraded or stopped first.

## The folder never took a removal back
After all disks were put back to before a `cluster remove`, that node served again, but no command asked it. `status` called it unreachable for good, and `wait` never ended.
The folder's list of removed nodes only grew. It now follows the map in both directions. `a_node_is_asked_again_if_the_cluster_has_lost_its_removal` shows it.

That fix first took the word of any map, and another tester broke it. In an outage in which only a lagging node answered, `cluster token` gave out the number of a removed node, which then could not run.
A removal is now taken back only if half of the map's keepers answer, and the same test covers that.

A third tester broke that in turn. If most keepers had been removed, no one asked them, so half could never answer. The commands now also ask every node that the newest map has in the cluster.
`a_node_that_only_the_folder_calls_removed_is_asked` shows it. The cost is a question to a removed node's address, while only lagging nodes answer.

## A repeated `remove` left an older token of that name working
Version 0.2.0 struck an unused token from the folder alone, so the upgrade has the operator remove its name again. That took only the last number of the name, and an earlier token could still join.
If the newest node of a name is already gone, the command now removes every other number of that name. `a_removal_reaches_every_token_of_its_name_that_0_2_0_struck` shows it.
Removing a node that is in the cluster is unchanged, and takes that node alone.
