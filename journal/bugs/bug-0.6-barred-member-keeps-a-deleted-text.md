# Only its author passed an edit on to a member who had been barred

- **Found by:** the soak of 0.6.0, as a known issue.
- **How it showed:** A member who returned kept a text that had been deleted during its bar, since the deleting device had been removed.
- **Cause:** A barred member keeps its seat, so the others did not know of its absence.
- **Fix:** Members now fetch each bar, and note it. Any that has connected during the bar keeps the edits and deletions of that key, and passes them on.
- **Cost:** Nothing is gained if no other member connects during the bar.
- **Test:** `a_member_gets_what_was_changed_while_her_departure_waited_for_the_ledger`, which used to assert that the member did not get them from the admin.
