# A device that had been outvoted put the others out

An independent model tester found it, on real processes, with no fault.

## How it showed
Each of three devices voted against the other two. The third had already lost when it voted, but no one had written its removal yet. Its vote made two against each of the others, so both were removed, and the one member that was left stayed barred.

## The cause
The store drops the votes of a device whose removal is carried. But it did so only after it had counted the new vote.

## The fix
It leaves such devices out when it counts. `a_device_that_has_been_outvoted_carries_no_removal` failed before. The fix costs nothing.
