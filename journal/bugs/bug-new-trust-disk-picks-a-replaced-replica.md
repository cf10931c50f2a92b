# `trust-disk` let a replica that had been replaced go on alone

## How it showed
An independent model tester found it, on real processes. A shard was on A, B and C. C was away until D had replaced it, and 50 messages were saved. A and B died, and C came back some seconds before D restarted.
After `trust-disk`, C led from its old state, D's replica was erased, and the 50 were lost although D had them and answered. In other runs C and D both led.

## The cause
Before a replica goes on without its majority, it asks everyone who may hold the shard, and gives way to a newer list of members. "Everyone" was its own members and the map's homes. When C returned, the map gave the shard
back to A, B and C, so C never asked D.

## The fix
While an operator's word is in force, a replica asks every node of the cluster, and waits for all that the operator has not given up. D's answer then tells C that it was removed.

## The test
`a_replica_that_was_replaced_long_ago_does_not_go_on_in_place_of_its_successor` lost 255 commands of 255 before.

## What it cost
One question to each node for each waiting replica. A node that runs but can't answer, as with a hung disk, now holds `trust-disk` up even if it has no part in the shard. Switch it off and repeat the command.
