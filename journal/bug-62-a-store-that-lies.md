# Bug 62: what a lying store can do with old keys

A model review read three forms from the rules, and tests now reproduce all three. Each needs a node that has been taken
over, and none gives it a key. One is fixed.

## A removed device stopped all sending, for good

A fact of a later version needs only a signer who held a key in its past. So the store and a removed device could make the
account's devices, and its contacts, wait for an upgrade that does not exist. Mending the store did not help.

A journal now records who has signed such facts. When a current answer shows that the store holds none, and all those
signers are out, the device carries on. A send that is refused for the upgrade makes it ask. Tests:
`a_removed_devices_later_version_stops_an_account_no_longer_than_the_store_lies` in the simulator, and
`a_later_version_that_the_store_lacks_stops_an_account_only_while_its_signer_is_in`.

Ignoring the fact as soon as its signer is out was rejected. It may be a genuine removal that crossed its author's own, and
that counts (J3). So the stop lasts while the store keeps lying, but such a store can withhold every message anyway. Forgetting
the fact whoever signed it was rejected too, since a restore may have lost a genuine one.

**Cost.** One more row in a home that has seen such a fact. The first send after the store is mended may still be refused.

A second model review read the fix and the tests that replaced `known_issue_a_later_version_from_a_removed_device_stops_nothing`. They demand less: that test wanted no stop even while the store lies.
It was wrong to, since its fact has the same parents and signer as a genuine removal that crossed its author's own.

The stop that remains is shown by `known_issue_a_removed_devices_later_version_stops_nothing_while_the_store_lies`. A device that can't read
a fact can't tell it from such a removal, so ending the stop would mean sending under a key that a removed device may hold.

## Open: replaced shares void the new ones

The old recovery key signs a second replacement on the parents of the first, and each voids the other (J4). Test:
`known_issue_replaced_shares_and_a_store_that_lies_cannot_void_the_new_shares`.

No rule over the facts can fix this. The two have the same signer and the same parents, so nothing in them says which is the
owner's, and a rank by id or depth is the attacker's to choose. A rule that lets one win therefore lets the attacker's win, which is
worse than voiding both. Keeping the first that a device saw would give devices with the same facts different states, which the
brief forbids, and a new device would take whichever the store showed first.

## Open: a past member posts

A removed member signs the next message of its chain under the last key that it held, and the store shows it. Test:
`known_issue_a_store_that_lies_cannot_let_a_removed_member_post`.

Two fixes were worked through, and neither was built. Dropping a message whose place is after the removal stops only the test's
input, since the store chooses the place too. A reader can't tell such a message from one that was signed in time and delayed,
unless the removal names the tips of all that account's chains. That is a new format of key record, for which the admin must first have
read the member's last entry, so a member who keeps writing would outrun its removal, as in [bug 54](bug-54-member-outruns-the-group.md).
A cut that follows the removal, as for devices, would work. It would hold back every past member's messages until an admin had written it.
