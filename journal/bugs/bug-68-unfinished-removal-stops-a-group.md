# An unfinished removal of the admin's device stops a group

This is fixed for a device that saw the change before it heard of the removal. For one that heard of the removal first, no fix keeps all the promises.

## How it showed
The admin's phone adds a member. Her laptop removes the phone while the group's shard is down, and sleeps before it has written the cut. On a whole cluster, the other members' sends were
refused, with that reason, until the laptop was back. Nothing was lost, and no answer was wrong.

## The cause
Without the cut, a reader can't tell the phone's change from one that a thief forged with a lying store. So nobody sealed a key to those members (D2), and the store takes no record that leaves one of them out.

## The attempt that failed
A sender wrote a record at once, with junk seals for the accounts that the doubtful changes had added. The group could then send. But the added member asked for the key,
and had the text by an ordinary repair, with no cut. Three tests failed, among them `no_one_seals_to_an_accomplice_that_a_removed_admin_added`. To close that, the record would have to be marked, and
nobody could repair it before the cut. An honest new member would then see placeholders for messages that are called saved. The attempt was dropped.

## The fix
The earlier argument compared two histories that look alike to a sender, and overlooked what the wait protects. The cut names whatever tip the store reports, so it keeps out only what is forged after it was signed.
And a change already counts once another member has built on it.

Take a device that verifies a change while its facts say that the author is in. A store that lies chooses when that device hears of the removal. It can first have the device build on the change, with no help from
the user: the thief gives it a junk seal and a message, and the device replaces the key by itself (K7). `a_device_can_be_made_to_build_on_a_change_that_it_has_verified_with_no_send_of_its_own` shows that.
So any attack on a device that carries on after it hears of the removal is also an attack on one that waits, if the removal is held back for one more round trip. The wait cost availability there, and protected nothing.

The roster now notes which unratified changes were verified while their authors were in, and the device builds on those. Its record vouches for the change, so the other members can send too.
Such a change is still not repeated after a restore, and no key is repaired under it before it is built on.

`a_group_can_send_while_the_removal_of_its_admins_device_is_unfinished` fails without the fix. The tests of a forgery that comes after the removal is known pass unchanged.

**Cost.** A few bytes in a group's roster. A change that a device verified under 0.2.0 is not noted, and still waits.

## Why the rest can't be fixed
Take a device that knows of the removal when it first sees the change, as a rebuilt one does. In one history, the admin added a member before her phone was removed, and the cut has yet to be written. In the other, the cut was written,
the thief then added an accomplice, and the store shows that and hides the cut. The device gets the same bytes in both, and the account's other devices are silent in both. If it saves a message, the added account must
be able to read it in the first history (P5), and must not in the second (P6). Only not sending is right in both. It waits for the cut, or for any member who saw the change in time.

`limit_a_member_that_heard_of_an_unfinished_removal_before_its_devices_change_can_send` shows the wait.

## Vouching
The device can't tell the two histories apart, but its user can ask the admin. The refusal names those in doubt, and `group vouch` with all of those names writes a key record that seats them. That is the record that any member who saw the change
would write, so it frees the others too, and needs no new format. The names are required so that no one is let in unseen. The test is `a_member_ends_the_wait_for_an_unfinished_removal_by_vouching_for_all_whom_it_added`.
In a group with no facts yet, those in doubt are all whom the old changes that no one has built on have added. The test is `a_member_can_vouch_for_an_old_addition`. An old change that only removed someone leaves no one to name, and still waits. The page has no control for it yet.

## A test that raced
`a_group_can_send_while_the_removal_of_its_admins_device_is_unfinished` failed on one seed of 600, number 385. The removal was sent 10 ms after the change of members.
Bob had been pushed that change, and had asked for the facts that he needed to verify it. The answer already had the removal, so he was in the case above although he was online, and waited as he must.
A pause of 200 ms made it pass on 1,000 seeds, but a model review found that less strict, and it was taken out again. The test keeps its one seed, and the known issue now covers a member who is online.

## Attempts to break it
A model review found that the fix gave up more than it had to, and the simulator showed it. A store that lies showed a forged change, then the removal, and then the cut that proves the forgery. The device sealed a key to the accomplice all the same.
A change is now trusted for having been seen in time only while no cut is known. The test is `no_one_seals_to_an_accomplice_once_the_cut_shows_that_a_change_it_had_verified_was_forged`.

The argument for a store that hides the cut was only read, and it holds. So does the fix against a second change after the removal is known, which replaces the first among the unratified ones and is not trusted.
