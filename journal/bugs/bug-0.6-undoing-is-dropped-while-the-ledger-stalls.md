# An undoing was dropped while its removal waited for the ledger

- **Found by:** a model that tested devices and thieves, with `undoing_is_dropped_while_the_ledger_stalls`.
- **How it showed:** A `sync` said that the removal was called off. It then took effect, and the accomplice read on.
- **Cause:** A device with no known proposal counted as spared, although the request had had no answer.
- **Fix:** An order is called off only if its removal was seen to wait and no longer does, or after six days.
- **Cost:** If a request never arrived, and another device retires its target within six days, the order is carried out.
- **Test:** `a_removal_that_had_no_answer_keeps_its_undoing`. It was seen to fail with the fix taken out.
