# A removed member could borrow a key that version 0.1 had made

**How it showed.** By reading. With the store's help, someone who had been removed from a group could copy the commitment and a seal of its next key into a
record of their own. A member then opened the real key, and handed it on. [The protocol's model review](model-review-protocol.md) had closed this for new keys only.

**Cause.** Version 0.1's commitment did not name the roster, and 0.2.0 still accepted that form beside the new one.

**Fix.** Only the commitment that is keyed over the record's own roster opens a key. It went with
[the rest of what was kept for 0.1](../decisions/one-conversation.md#what-went-with-01).

**Tests.** `a_key_opens_only_a_record_that_commits_to_it_with_that_records_own_roster` fails if the old form is accepted.
`someone_removed_from_a_group_cannot_borrow_its_next_key_for_a_record_of_their_own` plays the attack in the simulator.

**Cost.** A key record that 0.1 wrote no longer opens. That version was never released, and 0.2.0 wrote only the new form.
