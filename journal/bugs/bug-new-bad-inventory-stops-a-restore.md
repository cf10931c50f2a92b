# One flipped bit in an inventory made a sound backup impossible to restore

A model that tried to break the backup found it.

## How it showed
We flipped a bit in a backup's `shard-2-3.inventory` and lost the cluster. `cluster restore` refused, although every key, record
and log entry was whole, and with the cluster gone, the file could not be made again.

## The cause
`restore` and `verify` shared one check, which took in the inventories. Only the next increment reads those.

## The fix
`restore` checks what a restore reads. `verify` checks the inventories after that, and if one is bad, it still fails, and says
that the backup can be restored.

## The test
`a_bad_inventory_is_reported_and_keeps_no_restore_from_going_ahead`.

## What it cost
Nothing.

## Attempts to break it
On real processes we damaged half the inventories, extended the backup, deleted the other half, and restored. `verify` failed, and the
restored cluster had every message.

`verify` began again from the first file whenever the follower had deleted one that it needed, so on a large and busy backup it might never
have ended. We had only read that. It now reads no finished file twice, though it walks the log again.
`verify_reads_no_finished_file_again_when_the_writer_deletes_one_that_it_needs` shows it.
