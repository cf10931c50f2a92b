# One member could silence a group, and outrun its own removal

## How it showed
A member appended a key record that changed no one every 5 ms. The others were 25 ms from the cluster. After 10 s, another member's send was unconfirmed, and the admin's removal had failed.

## The cause
Any member could write a key record at any time. A message needs the current generation and a removal the next, so whoever wrote faster than the others' round trip always won.
In a group of over 16, a member could also keep taking the turn to write the key, and the others waited without bound.
And two members could keep a key spoiled: one sealed junk, the other answered each request with junk, and honest members stood down for that answer.

## The fix
- While the key is current, an account may write eight records that change no member, and then one every 2 s. The store answers `TooSoon`.
- A member can make the key stale at will by rotating, and a stale key may always be replaced. So once an admin's change of members has been overtaken, other accounts' records wait
  for it, for at most 2 s.
- A sender that has been told to wait for 2 s writes the record itself. The store never required the turn.
- Members stand down for an account's answer to a key request only once. If the asker asks again, that answer has failed. So each hostile member delays a repair by one request,
  and the request needs no new field.

Both rules of the store use the times in the commands, and apply only to commands of version 2, so 0.2.0's logs replay as they did.

Pacing every record, stale key or not, would be one rule in place of two. But an honest sender would then wait whenever members change devices more than once in 2 s.

## Tests
`a_member_replaces_a_key_that_still_fits_only_now_and_then`, `a_member_that_keeps_outdating_the_key_does_not_outrun_its_removal`,
`two_members_that_answer_with_junk_do_not_keep_a_key_spoiled` and `a_member_that_takes_the_turn_to_write_the_key_and_never_does_stops_no_one`. An existing test of the store wrote many records with its clock stopped, and now lets 2 s pass between them.

## What it cost
A new reason in `Stale`, and two times in an account's row for a conversation. A new table in the cache. If an admin's device dies just after it was overtaken, others can't replace the key for 2 s.

## A member who changes its own account
A member who rotated, or linked and removed devices, without pause still held back messages. The section on [lulls](#lulls) has the fix.

### An attempt that failed
No limit may refuse a rotation, so the attempt slowed their publishing. After eight standings with no gap, the node that leads the account's shard held the next back until a second had passed, unless a device was out or barred.
That needed no new format. The first test above then passed, and so did every other test of conversations. It was dropped for two reasons:

- The `sleeper` scenario failed. `rotate` does not wait until its epoch is published, so honest rotations in quick succession were merged, and messages went on under the older key.
- It stops no hostile member, who can remove devices instead.

### Why we thought that the second form had no fix
A message may not be saved under a key from before a confirmed removal (P6). So if a member's removals are confirmed faster than a sender's round trip, no message of that sender's can be both safe and saved.
The only ways out are to delay removals, which a thief could then bring about on purpose, or to put the member out, which is what the admin can do.

For rotations alone, a better design is for the store to accept the seats that it has just offered to a sender, for a moment, unless a member has removed a device since. A standing does not say whether a device
has come and gone, so that changes two stored formats. It was not built.

## Attempts to break it
The store's two rules were only read. The form with removals was found while looking for a way round the attempt above.

## An idea that was not built
A sender could leave out the seal for a member whose epoch keeps moving, and the store could take such a record whatever that member's standing. That is safe, and covers removals too, so the argument above holds only for a message that every member can read at once.
But that member would have the key only by a repair. If no other member connected again, a message that was called saved would stay unreadable to it, and an honest member who removes a device at the wrong moment would pay that too.
It trades a wait for a loss, as [the attempt at bug 68](bug-68-unfinished-removal-stops-a-group.md#the-attempt-that-failed) did.

## Lulls
The argument above takes it that a removal must never wait. But since [ballots](../decisions/ballots.md), a vote bars a device without any fact, so a short wait for the fact costs little.

| Option | Outcome |
|---|---|
| Publish one standing every 2 s after a burst | Not built. A sender that fetches the member's facts learns of the later removal, and must not seal to the published epoch. So the facts would have to be held back from contacts too, which needs stored state and a timer in the shard. |
| Limit links, so that there is nothing to remove | Not built. Recoveries and new shares do the same harm. |
| Admit one change every 2 s | Not built. A thief would take every turn, and keep its own removal out. |
| After a burst, admit none for 2 s in every 3, and all in between | Chosen. It lives in the leader's memory, and changes no stored format. |

The lulls follow the cluster's running time, so those of several accounts coincide. Facts with receipts are exempt, since they are finite. A refused device is told to try again in 250 ms, and not at the lull's end: one whose round trip
is over a second would otherwise miss every opening.

`a_member_that_rotates_without_pause_holds_back_no_message` and `a_member_that_replaces_devices_without_pause_holds_back_no_message` fail without the lulls. In them each of the sender's entries is on its way for up to 500 ms.

**Cost.** While an account is flooded, each step of a removal can wait 2 s. So could a recovery: beside a thief who rotates flat out, it took 1.2 to 2.3 s in 23 seeds of 24.
The recovery key now has a burst of its own, and all 24 take 105 to 180 ms. Exempting it wholly would let whoever has the shares outrun a group. By reading, a thief can use that burst up by submitting an earlier recovery again, which brings the one lull back.
 The leader decodes every command that is no entry once more, which was not measured.

**What is left.** A sender needs its few round trips to fit in 2 s. The first 16 changes meet no lull, nor does an account that changes once in 2 s, so many accounts together can still outrun a sender.
That was [fixed later](bug-0.4-many-members-outrun-a-sender.md).
