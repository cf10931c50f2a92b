# An undoing made an accomplice an admin

- **Found by:** a model that tested the fixes of undoings.
- **How it showed:** The thief appointed someone on a device that he had linked, and demoted that person on the stolen one. The undoing appointed the person again.
- **Cause:** Only seats were checked for doubt.
- **Fix:** Posts are checked in the same way.
- **Cost:** One more reading of a group's facts, if the undoing appoints someone.
- **Test:** `someone_whom_the_thiefs_other_device_appointed_is_not_appointed_again`. It fails without the fix.
