# The answer to "how many hours ago" counted from an earlier order

- **Found by:** a model that tested the fixes of undoings.
- **How it showed:** Days after an undoing, the owner answered the terminal's question truly, and her own acts were undone.
- **Cause:** Hours count from a home's first order for that device, and the new question sent its answer as such hours.
- **Fix:** Listing the acts of a device that is out forgets a finished order, so the next hours count from their own command, as on any other device. The page's "It was stolen" lists them first too, which no test shows.
- **Cost:** None.
- **Test:** `hours_that_follow_a_list_of_acts_count_from_then`. It fails without the fix.
