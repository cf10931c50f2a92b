# Bug 62: what a lying store can do with old keys

A model review read three forms from the rules, and tests now reproduce all three. Each needs a node that has been taken
over, and none gives it a key. Two are fixed as far as they can be without a new format, and the third can't be.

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

**Cost.** One more row in a home that has seen such a fact. A send that meets such a fact asks for the account's facts once before it is refused.

A second model review read the fix and the tests that replaced `known_issue_a_later_version_from_a_removed_device_stops_nothing`. They demand less: that test wanted no stop even while the store lies.
It was wrong to, since its fact has the same parents and signer as a genuine removal that crossed its author's own.

The test in the simulator was still weaker than it had to be. It took any failure for the stop, made the devices connect again, and let the first send after the mending fail.
It now asks that each send during the lie is refused for the upgrade and adds nothing to the log, that the very first send afterwards is saved, and that the account can be changed.
That needed a fix: a send used to be refused first, and only then ask the store.

The stop that remains is shown by `limit_a_removed_devices_later_version_stops_nothing_while_the_store_lies`, and no fix is safe. Take two histories with the same fact, by the same signer on the same parents.
In one it is junk. In the other the signer is a newer, honest device, the fact removes a stolen one, and it crossed the signer's own removal, so it counts (J3). A device that can't read it gets the same bytes in both.
To send in the first is to send to a removed device in the second. The stop gives the two attackers nothing new either: such a store can refuse every send, and such a device can date a real removal back.

## Open: replaced shares void the new ones

The old recovery key signs a second replacement on the parents of the first, and each voids the other (J4). Test:
`limit_replaced_shares_and_a_store_that_lies_cannot_void_the_new_shares`.

No rule over the facts can fix this. The two have the same signer and the same parents, so nothing in them says which is the
owner's, and a rank by id or depth is the attacker's to choose. A rule that lets one win therefore lets the attacker's win, which is
worse than voiding both. Keeping the first that a device saw would give devices with the same facts different states, which
promise P3 forbids, and a new device would take whichever the store showed first.

## A past member posts

A removed member signed the next message of its chain under the last key that it held, and the store showed it.

An honest store saves nothing of an account's after the entry by which it goes. So a device now shows no message of that account at a later place. The store chooses places, and that rule alone stops
only the first test's input. So a device also notes when it has read up to a departure with nothing held back. It then has all that the account really wrote, and shows no more of it, at any place.
Such an entry still uses up its number, so nothing waits behind it. Tests: `a_store_that_lies_cannot_let_a_past_member_post_to_a_device_that_has_seen_it_go`, for removals and leavings at four places, and
`a_store_that_lies_cannot_put_a_past_members_message_after_its_going_in_history`.

**Cost.** One more write of the roster for each change of members. If a lying store leaves out a member's last message until that member has gone, the device never shows it.

**What is left.** A device that has yet to read that part of the log, or is made to read it again, can be given a new message at a place before the departure
(`limit_a_store_that_lies_cannot_date_a_past_members_message_back_for_a_later_reader`). It gets the same bytes as for a message that was signed in time and delayed, so no rule over today's entries can tell the two apart.
Some member would have to sign the tips of all that account's chains. In the removal itself, that lets a member who keeps writing outrun it, as in [bug 54](bug-54-member-outruns-the-group.md).
In a later entry, as a cut does for a device, it would hold back every past member's messages from new devices until an admin had written it, and for good in a group whose admin is gone. Neither was built.

A second look weighed two more ways, by reading only. The removal could sign the log's running hash, but a device reads history from its end and in parts, and that hash is too short to bind a store that lies.
Or a removal could sign the tips, and the store could hold the member's messages back once the removal had been overtaken, as it does key records. That would stop the outrunning, but not the attack: the past member can
leave instead, and then it is the one who signs the tips, in as many versions as the store needs. The next key record would have to name the leaving, and no one's last messages could be shown to a later reader until that record came.

### The attempt that was built, and why none can work

We then built the most promising form, which has no waiting in it. A removal signed the tip of each of the removed account's chains as the admin held them, and a reader showed nothing past those tips.
It made the test above pass. It was taken out again, for two reasons.

It lost saved messages with an honest store. A message can be saved while the removal is on its way, and later readers then never showed it. 4 of 300 seeds of `devices` failed, which all pass without it, as did one older scripted test.
`a_message_that_overtakes_its_authors_removal_is_in_a_later_readers_history` shows that race. Having the store refuse such a removal would mend it, but would let the member outrun its removal.

And it did not stop the attack. The store gives the reader the log up to the removal, then the new message, and only then the removal. Until then the reader has the very bytes of an honest log in which the member never went and wrote that
message, which it must show. So nothing that a removal, or any later entry, could sign can keep the message from being shown. It could at most be taken out of history afterwards.
`limit_a_store_that_withholds_a_removal_cannot_let_the_removed_member_post` shows this, and failed in the same way with the tips.

## Attempts to break the rule on past members

A model review looked for an honest message that the rule would hide, and found none. In the simulator, a message waited for another chat while its author left or was removed, with and without a new key, a restart and a return
(`a_message_that_waits_is_shown_although_its_author_has_gone_meanwhile`). Split histories, rewinds and repaired keys were only read.

## A chain end for a member

A device signed whatever chain end the store asked for. Readers accept none for a member, so they hold back all that its signer writes afterwards, and that outlasts the lie. A device now signs none for a device that its facts call a member.
It still signs one for a device that it has never heard of, since an honest store asks for that after a link was lost. So a store that also hides a link can still get one.
The test is `no_device_ends_the_chain_of_a_member_because_the_store_asks`.
