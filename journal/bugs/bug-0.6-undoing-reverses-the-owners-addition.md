# An undoing puts out someone whom the owner added

**Found by** a model that tested restores.

**How it showed.** A thief added a person and removed them, and the owner then added that person. The undoing removed them, and its list of acts did not mention the owner's addition. It showed in two runs of two, and not in 0.6.0.

**Likely cause.** Since [an earlier fix](bug-0.6-unmarked-undoing-keeps-the-accomplice.md), `Rightful::take` takes such an addition for an unmarked undoing by 0.6.0. It does so even in a cluster that was founded at version 7.

**Still open,** and it has no test.
