# An expired invitation made an account

**Found by** a model that judged a record against the promises. A sign-up failed while the ledger was down, and was repeated once its invitation was listed as expired. It made the account.

**Cause.** Whoever had claimed an invitation could finish at any later time.

**Fix.** A sign-up whose invitation has lapsed is abandoned, unless its account exists. Creating and abandoning exclude each other at one shard, so no clock decides.

**Cost.** Someone who was cut off just before the expiry needs a new invitation.

**Test.** `an_interrupted_sign_up_outlasts_its_invitation_only_if_it_has_made_its_account`. It was written with the fix.
