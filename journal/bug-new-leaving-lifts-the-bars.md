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

**Cost.** One more round trip when a device removes itself. The check is the client's, so it does not see a removal that another process of the same home asks for at that very moment.
`known_issue_a_device_cannot_leave_while_another_of_its_commands_sets_a_bar` shows that. The bar must be set between the check and the device's leaving.
Having all removals of a home take turns was considered, and not built, since an urgent one would then wait behind one that awaits a shard.
