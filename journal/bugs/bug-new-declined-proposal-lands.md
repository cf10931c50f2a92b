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

## Three more forms

A model review suspected these, and the simulator confirmed each.

**A decline that had no answer could not be repeated.** If it had arrived, the proposal was no longer listed, so the repeat exited 1, and a new device was never told. The device now notes a decline until it is answered, and repeats it from that note.
It is refused if a fact since then has made the change. The command line also remembers the last id, so that a part of it still works. The tests are `an_unconfirmed_decline_can_be_repeated_and_still_tells_the_new_device`,
`a_repeated_decline_of_a_lone_removal_is_done_unless_that_has_been_made` and `an_unconfirmed_decline_can_be_repeated_by_a_part_of_the_id_and_ends_what_was_told`.

**Making a proposal again erased the hash of its first note.** After a second decline, a signature from the first round listed it again. The hash now stays (`a_late_signature_does_not_list_a_proposal_that_has_been_declined_twice`).

**A late signature listed a removal that had been made.** Devices now list no removal whose targets are all out, and signing one only confirms it (`a_late_signature_does_not_list_a_removal_that_has_been_made`).

## Tests

`a_signature_that_was_given_up_does_not_complete_a_declined_proposal`, `a_signature_that_was_given_up_does_not_bring_back_a_declined_proposal` and `a_proposal_that_was_completed_meanwhile_is_not_called_declined`, in the simulator.

## Ballots
A late signature still listed a declined proposal again once 64 others had been declined, or if it had no note. Under [ballots](../decisions/ballots.md), a copy with others' signatures never lists a proposal, so that needs no memory of the decline
(`a_late_signature_does_not_list_a_declined_proposal_however_many_follow_it`). A last signature is refused until the same device has declined 64 more, so a thief can no longer push a decline out.
