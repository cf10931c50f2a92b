# A contact offered a lost fact only once, and then never wrote to that account again

A model review found it, while checking a sentence of the manual, and the simulator then showed it.

## How it showed
A restore loses the link and the removal of a laptop, which a contact has seen. More than three days later a link takes two signatures, so the store refuses the lost one from the contact.
The contact finds no epoch that follows the laptop's going, and refuses to write (K2). The owner then removes the phone that made the link. The lost facts now change no one, and the store would take them. But the contact stayed silent.

## The cause
A contact noted a refused fact as it notes one that the store holds, for the rest of the era.

## The fix
A refusal is kept only in memory, and only until the account has new facts. `a_contact_that_holds_a_lost_link_and_its_removal_writes_again_once_their_author_is_removed` fails without that.

## The wait for their author
The contact still waited until the author connected or was removed, since it can't know that no hidden fact has sealed the newer epochs to the laptop. But it holds both facts with their receipts, and together they add no one.

A contact now sends a lost removal together with those of its ancestors that the store has refused. The store takes such a batch at any time if it leaves the holders and the policy as they were,
which is the rule that it already had for a single late fact. A member then merges the two branches, as after any crossing. The store judges the batch's whole effect, and not its shape, so a link with a rotation is still refused.

`a_contact_that_holds_a_lost_link_and_its_removal_writes_while_their_author_is_away` was an expected failure. `lost_facts_that_come_late_and_together_change_no_one` tries the limit of the rule.
The contact still needs some device of that account to connect, for the merge.

**Cost.** A contact offers a refused fact again in each process that fetches that account's facts.

A second model read the rule for a batch, and found no fault: each fact needs a receipt, and the members, the recovery key and the policy must all end as they were.
