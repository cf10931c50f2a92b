# Bug 12: after a restore, retired shares took the account for good

## How it showed

Ada replaced her shares after a backup, and the cluster was restored. Someone recovered with the old shares before her
device connected. Her device was removed, and her current shares found no account.

## Cause

The restore had lost the replacement. By J3 and J4 it voids every device that the old key has added since, and the
store takes it from anyone with its receipt. But the only device that held it was now out, and a device that is out
gave nothing back.

## Fix

A device that is out gives back the replacement in force, with the facts before it: at `sync`, and by itself when it
learns that it is out. It does so even if a contact was first, since a contact has no secrets to give, and the new shares
open nothing without them. The thief's devices are then void, and the owner recovers with the current shares.

## Tests

In the simulator: `retired_shares_that_act_first_after_a_restore_lose_to_the_current_ones` and
`a_running_device_that_retired_shares_put_out_gives_their_replacement_back`.

## Cost

Up to 64 more calls, once, by a removed device after a restore.

## Still open

The thief still wins for good by *replacing* the revived shares before the lost replacement is back. Two replacements of
one key void each other, so the store keeps the one that it has. The test is
`known_issue_retired_shares_replace_themselves_before_their_lost_replacement_is_back`. And until the replacement is
back, the retired shares read the history, since the restored cluster can't know better.

| Way to close it | Verdict |
|---|---|
| For three days after a restore, refuse a replacement if the shares have added a device since, or if no member builds on it in the same batch | Built, and undone. It stopped a thief with only the shares. But the store can't tell him from an owner who recovers and then retires shares that have leaked, and the simulator's `liar` seed 15 failed on just that. A thief with a device from before the backup got past it, and so did one who waited. |
| Lift that refusal once an earlier member has connected | Not built. A sign-in leaves nothing in the store, and an owner with no device left would still be refused. |
| Let the lost replacement in regardless | Both are void, and the account has no recovery key at all. |
| Let the earlier of two replacements win | This would close it. Facts carry no time, so it needs a new kind of fact, and a change to the reduction that 0.2.0's stored facts and roots depend on. Not built. |

A backup that follows the cluster closes all of it, since a replacement is confirmed only once that backup has it.
