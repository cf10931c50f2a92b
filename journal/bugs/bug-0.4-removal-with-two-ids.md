# One waiting removal had two ids

The simulator found one form, and a model that tested the operator's tools found the other on real processes.

## How it showed
- Where removals take two signatures, a removal that had a vote was listed a second time once someone had signed it. Signing either id answered with the other.
- A device signed a removal that had to be asked for afresh, and then declined it. Its signature stayed under the new id, and one more put the target out.

## The cause
Votes and signed proposals were listed apart. A decline looked for other requests for the same change only if that was a policy.

## The fix
A decline ends every waiting proposal that would do the same. A removal that has votes is listed once, under their id and with all who have voted or signed. Declining that id takes back the device's vote and its signature.

`declining_a_removal_also_ends_the_one_that_was_asked_for_afresh` and `a_removal_that_has_both_votes_and_signatures_has_one_id` failed before.

**Cost.** Two calls for each further proposal that is declined. A removal that is asked for afresh still gets a new id, since it needs new signatures.

## Two faults of that fix
A model that checked it showed both on real processes. Once the last vote was declined, the votes' id named nothing, so a device could not take back the signature for which it had been given that id. That id now stands for the removal for as long as any signature waits.
And a member that had only voted was listed as a signer, so the page offered it no Sign. Where the policy takes several signatures, only those are listed now.

The two tests that end in `although_the_vote_has_gone` failed before, and so did the one of the single id, which now names the signers.
