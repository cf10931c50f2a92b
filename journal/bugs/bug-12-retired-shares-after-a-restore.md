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

## Attempts to break it

The owner came four days late. The thief had linked an accomplice, changed the policy and written 70 rotations. The restore
had lost a recovery and two replacements. The current shares won in all of these.

One attempt worked, and needed no shares at all. A device whose removal the restore had lost waited out the three days, and then
removed the owner's device. Her lost removal of it was now refused, and so was the replacement that descends from it. Her
current shares never worked again, and she had thrown the old ones away.

Now a replacement of the recovery key in force that comes with its receipt, and lacks a parent, starts the three days again for
that account. The device then offers the facts once more. Only a replacement that the cluster once admitted can do that, and only
until it is back. For those days a lone removal in that account is pending. The test is
`a_removed_device_that_waits_out_a_restore_does_not_keep_the_current_shares_out`.

A second model review let that device also link an accomplice, remove the owner's device or not, and wait three more days, in all eight combinations. One `sync` brought the current shares
back each time (`a_late_owner_wins_whatever_the_removed_device_has_done_meanwhile`).

## Still open

[A later fix](bug-0.4-retired-shares-keep-the-account.md) has narrowed what follows.

The thief still wins for good by *replacing* the revived shares before the lost replacement is back. Two replacements of
one key void each other, so the store keeps the one that it has. The test is
`retired_shares_cannot_replace_themselves_before_their_lost_replacement_is_back`. And until the replacement is
back, the retired shares read the history, since the restored cluster can't know better.

A backup that follows the cluster closes all of it, since a replacement is confirmed only once that backup has it.

### Why no rule closes it

After a restore, someone replaces the shares that the backup knows. Later a lost replacement of the same shares arrives. Two
stories give the cluster just these facts, signed by the same keys.

1. The second replacement is a thief's, and the owner has only the shares of the first.
2. Both are the owner's. Her new shares found no account after the restore, so she replaced the old ones again, was told that
   it was done, and kept only the newest.

Whichever replacement wins, one of these owners has no shares. So a rule can help only by not calling the second one done
while a lost one may yet come. But nothing in a restored cluster says whether one was lost, and the device that holds it can
stay off for any time. An endless wait means that no shares can be replaced after a restore. Any other wait is outlasted by
a thief whose victim is away for longer.

A wait of three days would still save an owner who is back in time. It has its own victim, in a third story: nothing was lost,
and an owner whose shares have leaked replaces them in those days. The old shares either go on working, and their thief may be
first when the wait ends, or they stop, and then no shares work. Restores lose hours and the wait is days, so we expect
that story to be no rarer than the first. That is a judgement, and was not measured.

The second model review agreed, with one addition. The two stories do differ later: only in the first does anyone come with the shares of the lost replacement. So that replacement
could win just when its shares are used. But a fourth story then looks like the first: it is the second, and a thief finds the set that the owner threw away because it found no account.
That rule would narrow the bug and not close it. It also needs a new kind of fact, and it shares the fault of the first trial below, that a store which lies could hand the account to
retired shares. It was not built.

### What was tried

Each of these was run in the simulator, and undone.

| Way to close it | Result |
|---|---|
| The replacement from before the restore wins. The trial kept each fact's era beside the journal, where a real one needs a new kind of fact. | The open test passed. But story 2 lost shares that had been called done: `a_lost_replacement_of_the_shares_never_voids_a_later_one` failed. Devices can't check an era either, so a store that lies could use any retired shares to take the account. Today that gives it no key. |
| Every replacement waits for three days after a restore. | The open test passed. Leaked shares went on working: `an_owner_who_recovers_soon_after_a_restore_shuts_out_leaked_shares_and_can_recover_again` failed. |
| As that, and the old shares stop at the first request. | The same test failed at its next step, since no shares worked. That breaks P10. |
| The wait applies only if the shares have added a device since the restore, or no member builds on the replacement. | It stopped a thief with only the shares, but not one with a device from before the backup. It stopped the third story's owner too, and the simulator's `liar` seed 15 failed on that. |

Two more ideas were thought through, and not built. A replacement could carry the count of restores, as [a policy now does](bug-new-late-policy-undoes-a-later-one.md). That tells devices which came first, but stories 1 and 2 have the same counts.
Or both new keys could stay in force. Neither owner would then lack shares, but in story 1 the thief would keep a recovery key that nothing could revoke, and could remove the owner's devices for ever.

Letting both replacements in was not tried. By J4 both are then void, and the account has no recovery key at all.
