# A send to a group ended with no answer in an outage

## How it showed

A promise check by an independent model tester, on real processes, saw two `send --lines` exit 4 without answering a line. Their home's cache had just been deleted, and the
cluster was down for a restore. Another command on that home had been killed, so the judge blamed the change of owner. The tester took it for the outage, and for a misjudgement.

## The cause

The kill played no part, but the answer was wrong all the same. With no kill, a deleted cache and two or three nodes down, it happened in 4 of 4 tries. A device that has yet to find a
group syncs first, and the failure of that sync ended the command. The manual says that a plain send is refused as `unavailable` in an outage, line by line, and a send to a name was.

## The fix

Names and groups now take one path. If the destination can't be found in time, the lines that wait are refused, and the next line tries again. A send under a key still
ends with an error, because an earlier try may have saved it.

## The test

`each_line_is_refused_in_an_outage_although_the_device_has_yet_to_find_its_group`. The same steps gave no line and exit 4 before the fix.

## What it cost

Such a send exits 3, and no longer 4.
