# An unfinished removal of the admin's device stops a group

This bug is open. A fix was tried and failed, and none can keep all the promises.

## How it shows
The admin's phone adds a member. Her laptop removes the phone while the group's shard is down, and sleeps before it has written the cut. On a whole cluster, the other members' sends are
refused, with that reason, until the laptop is back. Nothing is lost, and no answer is wrong.

## The cause
Without the cut, a reader can't tell the phone's change from one that a thief forged with a lying store. So nobody seals a key to those members (D2), and the store takes no record that leaves one of them out.

## The design
A sender that has waited for the proof writes a record with junk seals for the accounts that the doubtful changes added. After the cut, they get the key by an ordinary repair. That needs all of these:

- The record must be marked, since building on a change otherwise vouches for it, and the next sender would seal to the accomplice. A stamp in the entry's id could carry the mark.
- A sender must use such a key only if it trusts the set of accounts that was left out. The simple rule is to use only its own, and then senders replace the key in turn.
- No one may repair that key before the cut. Today a member who has yet to fetch the admin's facts would, and so would anyone who is asked in a one-to-one conversation after the accomplice has left.
- Two tests, which say that nothing at all is sent to a doubtful roster, must be replaced by ones that open the seals.

## The attempt
The core of that design was built: a sender wrote the record at once, with junk seals for the accounts that the doubtful changes had added. The group could then send. But the added member asked for the key,
and had the text by an ordinary repair, with no cut. Three tests failed, among them `no_one_seals_to_an_accomplice_that_a_removed_admin_added`. The attempt was dropped.

## Why no fix keeps all the promises
Take two histories. In one, the admin added a member before her phone was removed. In the other, the thief added an accomplice afterwards, and the store let it. Until the cut, a sender sees the same bytes in both.
If it saves a message, the added account must be able to read it in the first history (P5), and must not be in the second. Only not sending is right in both.

## Why the whole design was not built
With an honest store the added member is always a real one. That member would then see placeholders for messages that their senders were told are saved, and for good if the admin's account never connects
again. So a refusal that names its cause would become a message that is not delivered, and each gap in the list above would hand a key to a thief's accomplice. It should be done with time for a review of the protocol.

## The test
`known_issue_a_group_can_send_while_the_removal_of_its_admins_device_is_unfinished`, which is expected to fail.
