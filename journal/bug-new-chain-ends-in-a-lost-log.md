# A device can never send again in a conversation, after several restores

## How it showed

In one of 5,000 stories of the simulator's mode `aftermath` (seed 4865), a device's sends to one conversation were refused for good. The cluster
had been restored eight times, from backups of different eras.

## The cause

The device and the store both had its chain ending at `n` = 1, but with different hashes. The device took the store's end only if that had a higher `n`, and doubted its own only if
the store's had a lower one. So it signed on an entry that the store did not have, again and again. How it had kept that end through a restore was not traced.

## The fix

If the store turns an entry down, and names another end with the same `n`, the device takes that end and checks the log for a fork. It trusts the store no further than before, since it already took any higher end.

## The test

`a_device_that_knows_another_end_of_its_chain_than_the_store_has_still_sends` gives the device such an end by editing an answer. It fails without the fix, and so does that seed. It cost nothing.
