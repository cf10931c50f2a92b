# A declined proposal was made after all

## How it showed

An independent model tester found it on real processes. `proposal sign` timed out on a slow link, and `proposal decline` then said `done`.
The signature arrived, and the declined device joined the account. A declined policy landed in the same way.

## Cause

Declining only took the proposal off the list. The last signer submits a whole fact, which the store judged without that list. A decline that came just after the fact found nothing to take off, and said `done` too.

## Fix

The store decides which came first. It remembers an account's latest 64 declined proposals, and refuses a new fact of several signers that completes one. Proposing it again clears the mark.
A decline is denied if one of the latest 32 facts has completed the proposal.

A fact with one signer is not checked. Otherwise a thief could propose its own removal, decline that, and so stop the owner from removing it.
Declining is a new command, since replicas that replay a withdrawal of 0.2.0 must end with the same state as those that had applied it.

The same tester suspected that a late signature which is not the last would do as proposing it again. The simulator confirmed that: the proposal was listed again, and another device completed it.
A proposal's id can't tell the two apart, but its encrypted note can, since signers pass that on as it is. So the store also remembers a hash of the note, and refuses a copy that has it.
It does not if the decliner is a target, who could otherwise decline its own proposal just before each signature, or if the proposer had no key for a note. Such a proposal may be listed again, and still needs all its signatures.

**Cost.** One small row for an account that has declined something, and up to 32 reads for a decline.

## Tests

`a_signature_that_was_given_up_does_not_complete_a_declined_proposal`, `a_signature_that_was_given_up_does_not_bring_back_a_declined_proposal` and `a_proposal_that_was_completed_meanwhile_is_not_called_declined`, in the simulator.
