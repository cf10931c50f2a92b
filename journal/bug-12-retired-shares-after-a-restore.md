# Bug 12: after a restore, retired shares took the account for good

## How it showed

Ada replaced her shares after a backup, and the cluster was restored. Someone recovered with the old shares before her
device connected. Her device was removed, and her current shares found no account.

## Cause

The restore had lost the replacement. By J3 and J4 it voids every device that the old key has added since, and the
store takes it from anyone with its receipt. But the only device that held it was now out, and a device that is out
gave nothing back.

## Fix

- A device that is out gives back the replacement in force, with the facts before it: at `sync`, and by itself when it
  learns that it is out. It does so even if a contact was first, since a contact has no secrets to give, and the new
  shares open nothing without them. The thief's devices are then void, and the owner recovers with the current shares.
- The thief's next move would be to replace the shares too. Two replacements of one key void each other, so the store
  keeps the later one. Therefore, for three days after a restore, a replacement needs a member's fact on top of it in
  the same batch, and is refused if the shares have added a device since the restore.

## Tests

In the simulator: `retired_shares_that_act_first_after_a_restore_lose_to_the_current_ones`,
`a_running_device_that_retired_shares_put_out_gives_their_replacement_back`,
`retired_shares_cannot_replace_themselves_soon_after_a_restore` and
`retired_shares_cannot_replace_themselves_with_no_device_either`.

## Cost

An owner who recovers in the three days after a restore can't replace the shares until those days are over. Nor can a
barred device. A dispute's record has one more field.

## Still open

The thief still wins for good by replacing the revived shares before the lost replacement is back, in two cases: with a
device that was a member at the backup, or after the three days. The first has the test
`known_issue_a_thief_with_a_device_and_retired_shares_replaces_them_after_a_restore`. And until the replacement is back,
the retired shares read the history, since the restored cluster can't know better.

| Way to close it | Why not |
|---|---|
| Refuse every replacement for three days after a restore | It closes the first case. But an owner whose shares leak in those days, or whose replacement was lost with its device, could not retire them. |
| Let the lost replacement in regardless | Both are void, and the account has no recovery key at all. |
| Let the earlier of two replacements win | Facts carry no time, so this needs a new kind of fact, and a change to the reduction that 0.2.0's stored facts and roots depend on. |

A backup that follows the cluster closes all of it, since a replacement is confirmed only once that backup has it.
