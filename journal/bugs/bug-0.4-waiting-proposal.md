# A waiting proposal handed a thief the account

A model that tested accounts found it, on real processes.

## How it showed
While a change of policy waited, a thief with one device of three removed a second, signed the proposal, and removed the third. Both removals were confirmed.

## The cause
The store took the owner's signature from before the theft, with the thief's, for agreement. That ended the dispute, and dropped the first target's vote.

## The fix
An agreed change ends a dispute only if no vote is open and no voter is out. A link that is proposed after a removal replaces one voter.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `OwnerLoses`, and not under those of version 5.

**Cost.** After a removal by one device, a change of policy no longer ends the three days.
