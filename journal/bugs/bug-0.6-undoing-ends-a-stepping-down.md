# An undoing ended another admin's stepping down

**Found by** a model that tested undoings.

**How it showed.** An admin waited to step down. An undoing demoted him and appointed him again, to restore the ranks. He stayed an admin, and was not told.

**Cause.** The store and his device both took any demotion for the one that he had asked for.

**Fix.** The store ignores a demotion that an undoing makes. The device goes by the store's list where that has the request.

**Cost.** None.

**Test.** `an_undoing_that_restores_the_ranks_ends_no_stepping_down`
