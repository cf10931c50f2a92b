# An undoing by 0.6.0 made a later one keep the accomplice

**Found by** a model that tested undoings.

**How it showed.** A thief added someone with one device, and removed him with another. 0.6.0 undid the second device, and so added him again. The first device's undoing then called the addition undone, with him in.

**Cause.** That undoing's fact has no mark, so it passed for the owner's decision. And an act counted as standing only if the later fact had changed nothing.

**Fix.** Where the owner only gives back what the thief gave and then took, that is no decision. An act also stands whenever someone with the right has done the same since.

**Cost.** An owner who did mean it has to add that person once more.

**Test.** `an_unmarked_return_of_an_accomplice_is_no_decision_and_the_next_one_is`

**What is left.** 0.6.0 can also appoint the thief's admin again while it restores ranks. That stays, and the list now says that it stands.
