# A device of 0.6.0 left a group after `group stay`

- **Found by:** a model that tested the fixes of undoings.
- **How it showed:** A junior admin called her leaving off on one device, and the other, of 0.6.0, made it three days later.
- **Cause:** Its repeat is unmarked and by then needed no wait, so the store never looked for a withdrawal.
- **Fix:** From version 7 the store looks for one first.
- **Cost:** None.
- **Test:** `an_unmarked_repeat_is_refused_after_a_withdrawal_although_it_would_need_no_wait`. It fails without the fix.
