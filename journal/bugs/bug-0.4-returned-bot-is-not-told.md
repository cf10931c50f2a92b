# A returned bot was not told of a deletion

**Found by** a model review.

**How it showed.** A text was deleted while a bot was out of the group. Its `history` changed after its return, and its stream said nothing.

**Cause.** What was passed on was filed as history, since an `edited` or `retracted` line would have been [out of its sender's order](../decisions/missed-edits.md).

**Fix.** It joins the inbox as a repair if the message that carries it is news, and is printed as a new event, `revised`. Only an author's latest word is printed, so a bot that applies the lines in their order ends with the right text. An edit whose key was repaired late is printed in the same way.

**Test.** `a_returned_members_sync_prints_a_missed_deletion_once` and `an_edit_that_is_passed_on_is_handed_out_once_as_a_repair`.

**Cost.** A bot has one more event to handle.
