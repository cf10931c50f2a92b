# Two shares went to one friend

## How it showed

An independent model tester found it on real processes. Two `shares entrust` commands for one friend, started together on one home or on two, both exited 0 in 12 of 12 tries. That friend could then recover the account alone.

## Cause

The command looks whom shares have been given to, and then sends. Nothing kept a second command from looking in between.

## Fix

The command first says in the account's own chat which share it is about to send to whom. That chat has one order, and only the first share of a set that it names for a friend may go.
Our first fix was a lock on the home. Another tester showed that it left the race between two devices, and it is gone.

**Cost.** One more message, and a reading of the own chat. If the send then fails, that friend can be given only the same share until the set is replaced.

## Tests

`of_two_devices_that_have_sent_nothing_yet_only_one_may_give_a_friend_a_share`. In the tester's race on real processes, only one of each pair now exits 0.
