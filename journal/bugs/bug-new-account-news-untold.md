# News of the account went untold

## How it showed

An independent model tester found two forms on real processes, with no fault.

- If 200 changes followed the adding of a device before another device synced, that one never printed the news. A thief could hide a link with a loop of `rotate`.
- A second request to remove the same devices was never announced if a first had been taken back.

## Cause

`sync` and `watch` knew only the latest 200 changes. A proposal's id follows from what it would do, and an ended one left the list of told ids only when some other line was printed.

## Fix

They go back, a page at a time, to the last change that has been told, or to this device's own joining. After a line that can't be printed, nothing later is recorded as told, since it would end that search early.

A proposal leaves the list as soon as this device sees it gone, whether in `sync`, `watch` or `proposal list`, or declines it. A proposal that ends and is made again between two looks is not told again:
to this device it has been waiting all along, which is what it was told. A second tester reported that as a bug, and we left it.

A model review found two cases in which that reason fails. If this device had signed the proposal, it had been told nothing, and was still not told when the same proposal came to need its signature again. And a decline with no answer left it on the list.
A proposal that this device has signed is now never on the list, and signing or declining takes it off however the command ends
(`a_proposal_that_this_device_had_signed_is_told_when_it_is_made_again_between_two_syncs`).

**Cost.** A device whose cache is rebuilt prints all changes since it joined, and not just the last 200.

## Tests

`every_change_is_told_once_however_many_follow_it` and `a_proposal_that_has_ended_is_told_again_when_it_is_made_again`. Both of the tester's scripts pass.
