# A contact offered a lost fact only once, and then never wrote to that account again

A model review found it, while checking a sentence of the manual, and the simulator then showed it.

## How it showed
A restore loses the link and the removal of a laptop, which a contact has seen. More than three days later a link takes two signatures, so the store refuses the lost one from the contact.
The contact finds no epoch that follows the laptop's going, and refuses to write (K2). The owner then removes the phone that made the link. The lost facts now change no one, and the store would take them. But the contact stayed silent.

## The cause
A contact noted a refused fact as it notes one that the store holds, for the rest of the era.

## The fix
A refusal is kept only in memory, and only until the account has new facts. `a_contact_that_holds_a_lost_link_and_its_removal_writes_again_once_their_author_is_removed` fails without that.

Until the author connects or is removed, the contact still waits. It can't know that no hidden fact has sealed the newer epochs to the laptop.
`known_issue_a_contact_that_holds_a_lost_link_and_its_removal_writes_while_their_author_is_away` shows its send being refused.
But it holds both facts with their receipts, and together they add no one. A store that took them as a pair, for a member to merge, would end the wait. That has not been tried.

**Cost.** A contact offers a refused fact again in each process that fetches that account's facts.
