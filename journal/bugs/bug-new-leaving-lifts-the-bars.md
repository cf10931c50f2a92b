# A device that removed itself lifted its bars

An independent model tester found it, on real processes.

## How it showed
A phone barred a stolen and a lost device, and then removed itself, in the order that an error message had advised. It printed `Done.`, and the stolen device read and sent again.

## The cause
The store drops the votes of a device that leaves, and a bar lasts only while the device that set it is a member (S7). The client never asked whether anything rested on its vote.

## The fix
Before a device signs any change that removes itself, it fetches the pending removals, and refuses if it has voted in one against another device. The check is where every signature is added, so it covers `device remove`, `proposal sign`, the page and the library.
The preview makes the same check, so the page and `--dry-run` say so before they ask. The advice now says to wait until the other removal is confirmed.

Keeping the bars in the store was considered, and not built. A thief could then bar devices and leave, and no one would be left for the owner to vote against.
For the same reason, bars still end when *other* devices remove the one that set them, which is how an owner beats a thief. The manual's table named only a majority for that, and now names every way.

`a_device_cannot_leave_while_that_would_lift_its_bars` shows it.

**Cost.** One more round trip when a device removes itself.

## Two commands that cross
The client's check did not see a bar that was set between the check and the leaving. An independent model tester also showed that on real processes with one command after the other:
a leaving that had ended as unconfirmed arrived late. Having a home's removals take turns would have missed that.

The store now makes the same check in the step that admits the fact. It refuses a new fact whose author leaves while an open removal of another member has its vote. Only the author is held back, or a thief could stop
its own removal by signing it. A fact that is given back after a restore is not held back, and neither is a command that 0.2.0 logged.

`a_device_cannot_leave_while_another_of_its_commands_sets_a_bar` failed before. It holds back the check's answer, and then the leaving itself.
