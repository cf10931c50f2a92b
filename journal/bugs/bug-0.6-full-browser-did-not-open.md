# A full browser with a waiting message did not open

**Found by** a model that tried the page.

**Cause.** Listing the waiting messages wrote a note on tries that had died, and the page waited for that list without end.

**Fix.** The list writes nothing, and the page opens without it once the storage has failed.

**Test.** "the page opens although its waiting messages" in `truth.test.js` failed before the fix. `a_full_disk_does_not_stop_the_list` was written with it.
