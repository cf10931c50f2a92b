# A link that had been declined joined by itself

An independent model tester found it, on real processes. Version 0.2.0 did not have it, since it completed no link by itself.

## How it showed
One of three devices approved a fourth, and then declined that. The proposal came back with its signature, in one of two ways:

- A restore went back to a backup from between the approval and the decline. That did it every time.
- The first `device approve` had stalled on its way and had been repeated, and it arrived after the decline. That did it in 8 accounts of 56.

Later the approver came to need no second signature, because another device left or the shares were used. Its next `sync` added the declined device without a word, and that device read the account's history.

## The cause
A device completed every listed link that bore its signature. It took the signature as proof that the user still wanted the link.

The store does refuse a late copy of a declined proposal, but it knows the copy by a hash of its note, and each attempt encrypts the note afresh. So the first attempt passed for the proposal being made again.

## The fix
A device already noted the links that it had approved. The note now has the cluster's era and the hash of the proposal that the cluster answered with, and the device completes a link by itself only if both still match.
Its own decline drops the note before it leaves. For any other link that it could complete, it warns, and the user can decline it or sign it again.

We weighed remembering declines and repeating them after a restore, as is done for [votes](bug-new-declined-vote-revived.md). That fails if another device declined and the approver connects first, and it does nothing for the late request.

Since the note now decides, a look at the proposals no longer drops one that was written after the look began.

## The tests
They are in the simulator's `account/declined_links.rs`. `a_link_whose_decline_a_restore_has_lost_does_not_complete_by_itself`, `a_late_approval_does_not_complete_a_declined_link` and
`a_link_that_its_approver_declined_does_not_complete_after_a_rollback` failed before the fix. The first two also have another device decline while the approver is away.
`a_link_from_before_a_restore_completes_once_it_is_signed_again` covers the warning and the way on. In the tester's scripts no declined device joins any more.

## What it cost
A link that no one declined also waits for a second `proposal sign`, if there has been a restore since its approval, if that approval had no answer or was made under 0.2.0, or if the device has lost its cache.
Another device's signature completes it as before. No request has changed.

## Ballots
The proposal was still listed again in both ways, and after a rollback it completed by itself. [Ballots](../decisions/ballots.md) have replaced the note, and the three tests of those forms pass.
A lost decline is missing only until a device that saw it connects. For that time, a link from before a restore still does not complete by itself.

## Attempts to break it
Another independent model tester got no declined link to join, and found two faults of the fix. The warning said to sign again, but the page has no button for that on a device that has signed. It now first names approving the code again, which works there.
And the row of approvals had changed its shape under its old key, so a home from an earlier build of 0.3.0 called its disk damaged. The row has a new key. No release wrote the old one.
