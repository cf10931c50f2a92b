# Two nodes that swapped addresses had no link for ten seconds

## How it showed

An independent model tester found it, on real processes. After two nodes of three had swapped addresses, `cluster wait` returned, and `cluster status` then exited 4 for about 8 s.

## The cause

Both commands told the truth. Each of the two nodes first dialled the other's old address, and reached the wrong node. Such a dial rests for 10 s, so as not to fill the log, and no other
dial to that peer began meanwhile, even once the map had the right address. The third node reached both. So `wait` returned while it led every shard, and each shard that it
then handed to one of the two was short of a replica.

## The fix

A peer's new address is dialled without waiting for a dial of the old one.

## The test

`a_new_address_is_dialled_while_a_dial_of_the_old_one_is_under_way` checks the rule, since the simulator has no addresses. With the tester's script, all 36 calls of `status` in three runs then exited 0.

## What it cost

Nothing. When [all nodes take each other's addresses](bug-79-all-nodes-move-at-once.md), no map can change at first, so they may still take 10 s to meet.
