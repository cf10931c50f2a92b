# An undoing put back a member whom another admin had expelled

- **Found by:** a model that tested devices and thieves, with `undoing_readmits_an_expelled_member`.
- **How it showed:** The thief and an honest admin both removed someone, who was then added again.
- **Cause:** The undoing read the log of events, which has no line for a fact that changed nothing.
- **Fix:** It reads the facts. The thief's act is then listed as standing, with the reason.
- **Cost:** None.
- **Test:** `what_another_admin_has_done_too_stands_and_is_said_to`. It was seen to fail with the fix taken out.
