# A device was stuck behind a lost policy from 0.2.0

This is open. An independent model tester found it, on real processes.

## How it showed
Under 0.2.0, two of four devices set a policy. A restore with the new version lost it, and only its last signer held it, which had not connected since the upgrade. Two other devices then raised `grant` to 3.
When the holder came back, every `sync` of it exited 4, and its sends and `rotate` were refused. It could still read, and the other devices were not affected. That happened in five runs of five.

## The cause
A fact from 0.2.0 has no receipt, so the store judges it as a new one (S8). It has two signatures, the account now asks for three, and no one can add a signature to a finished fact. A device that holds a fact which the store lacks is not current.

## The attempt that failed
The later policy outranks the lost one, so the lost one changes nothing. We had the store admit a policy that a holder calls lost, if it changes nothing and the three days after the restore are not over. The device then carried on.

But a fact that changes nothing today can still outrank one that is yet to come back. One stolen device could sign the policy in force alone, on the view of a time when one signature was enough, and call it lost.
A stricter policy that the restore had really lost then came back with no effect: `grant` ended as 2 and not 3. That is worse than the wait, so we took the change out. `a_thief_cannot_outrank_a_lost_policy_by_calling_the_one_in_force_lost` fails with it.

A narrower rule might be sound, such as one for a fact that names no restore and is outranked already. We have not built that. It would have to hold also if a removal later voids the policy that outranks the fact.

## What is left
`known_issue_a_lost_policy_with_no_receipt_comes_back_although_the_grant_has_been_raised` shows the bug. The same story with a receipt passes.

To mend it, set `grant` back to what it was, let the stuck device sync, and raise it again. `a_lost_policy_with_no_receipt_comes_back_once_the_grant_is_as_it_was` shows that, and setting it back also mended the tester's case on real processes.
In both, three other devices signed. We did not try an account that needs the stuck device's own signature for that.
