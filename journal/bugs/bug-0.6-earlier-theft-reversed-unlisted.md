# An undoing reversed an earlier theft without listing it

**Found by** a model that tested undoings.

**How it showed.** A member was put out because of an older theft, which could not be undone at the time. The list named only a renaming.

**Cause.** It reverses all reported thefts in a group, and listed only the named device's.

**Fix.** The other thefts' acts in the groups that it has gone through are listed too, whether this run or an earlier one reversed them, so a repeat gives the same list.

**Cost.** The list can repeat old acts.

**Test.** `an_undoing_lists_what_it_reverses_of_an_earlier_theft`
