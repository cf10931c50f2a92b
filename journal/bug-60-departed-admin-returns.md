# Bug 60: after a restore, an admin who had gone is the admin again

## How it showed

It was admitted in the manual, and tests then showed three forms. An admin leaves after the backup, and the restore seats
it as the admin again. Members who saw it go send nothing while it is listed.

1. It adds an account and leaves again. The members then sent to that account.
2. It answers the members' question with the claim that it has returned. They believed it.
3. It never connects. The members stay silent for good.

A member who dated its leaving back could also be added again. That had been fixed for a group's first restore, and
`a_leaving_that_is_dated_back_earns_no_return_at_the_next_restore` shows it.

## The cause

Devices took the word of whoever was the admin at the restored store, and only that admin could repeat a change.

## The fix, for the first two

A device that saw an admin go counts whoever that admin adds as departed, unless it knows them as members. So it sends
them nothing, and the successor removes them once it is the admin. It ignores that admin's answers too.

The admin may truly have returned while the device slept. So a question about the admin is now answered by its successor,
the longest-standing other member, who could rightly have added it again in any case. Letting any member answer would have
let one hostile member keep a departed admin in. Once the return is accepted, the device asks again about everyone else.

## The tests

`whoever_a_departed_admin_adds_after_a_restore_is_sent_nothing_and_put_out` and
`a_departed_admin_cannot_declare_its_own_return` fail without the fix.
`a_member_who_slept_through_the_admins_return_takes_its_successors_word` guards the true return.

## What it cost

A device that slept through the admin's return now waits for a device of the successor, and no longer for one of the admin.

## What is left

**The third form is open,** and `known_issue_a_group_carries_on_although_its_departed_admin_never_connects_after_a_restore`
shows it. Only the admin can take itself out at the store. A fix would let any member give the signed leaving back, but
devices keep only its digest, it names a generation that may since have been used again, and the store could not tell it from
an old leaving of someone who has returned. Two more ways were worked through on paper, and neither was built.

| Way | Verdict |
|---|---|
| Members who saw the admin go send under a key whose seal for the admin is junk. | Unsafe. The admin asks for a repair, and any member who never saw it go gives it the key. |
| A member keeps the whole signed leaving, and the store takes it if its `n` is beyond its author's chain there, which shows it to be lost. | This looks sound, and needs no receipt. But it is a new kind of entry, which the roster's check, the line of admins and the proofs for removed devices would all have to know. |

So a fix is possible, and is not done. Meanwhile the members' sends are refused with the reason, and they can leave and start another group.

The departed admin can also remove the other members, and add them again to a list of its choosing, which they then take as
any joiner does. A device that never saw it go can't know any of this.

A member who dates its leaving back is still added again in a group that has been through a restore. It looks just
like a sleeping device that repeats a leaving from before its account's return.

## Attempts to break it

The fix for the first two forms was only read, beside the random stories of the mode `restores`. Nothing new was found.
