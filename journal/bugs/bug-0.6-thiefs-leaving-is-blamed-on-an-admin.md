# A thief's leaving was blamed on an admin

- **Found by:** a model that tested the fixes of undoings.
- **How it showed:** The list of acts said that an admin's later change had the same effect, although no admin had done anything.
- **Cause:** That was the reason for every act that stood with no refusal, and an undoing never tries to mend the account's own place.
- **Fix:** A leaving and a stepping down have a reason of their own.
- **Cost:** None.
- **Test:** `a_thiefs_leaving_is_not_blamed_on_an_admin`. It fails without the fix.
