# A joiner checks the line of admins

## The problem
A device that is already in a group checks each roster against the one before. A device that sees a group
for the first time had nothing to check against, and took any record that added its account and called its
own author an admin. "First time" includes every newly linked, recovered or rebuilt device of every member
but the creator. A store can make accounts, so it needed no accomplice. The test rebuilds a member's device
from a store that offers a stranger's record: the device listed the stranger and sealed a key to it.

## Options
| Design | Verdict |
|---|---|
| Keep the first record's hash in the vault, and pass it in the link note | Does nothing for a joiner or a recovered device, and makes a cache that is not only a cache. Not built. |
| Give a joiner every earlier key record | Sound, but a record of a 1,000-member group is 65 KB and there is one for each rotation of any member. It also shows every past roster. Not built. |
| Put a certificate chain in each record that adds someone | Changes the signed format, and groups that exist have none. Not built. |
| **The store picks the proof out of the log that it has** | Chosen. |

The rule for admins makes the proof small. There is one admin at a time, the id names the first, and the
post moves only when the admin leaves, to the first remaining seat. So a change of admin is proved by one
roster that the old admin signed and a few leavings. While the creator is the adder, which is the usual
case, nothing is fetched. No stored format changed, so existing groups are covered.

The store has no index of admins. It scans the conversation's control log, 8 MiB a page, off the core
thread. A page that ends early must hand over the record that it was holding, since the next page has no
memory of it. That is why a very long log reveals more past rosters than the proof needs.

## What it does not prove
The proof shows that the adder could have been the admin, not that no later entry says otherwise. A store
can always end a log early, and a device with no memory can't tell. So a past admin can still help it.

That includes a removed device of a past admin. Demanding a cut for each such signature would close this,
and was the first plan. But a cut can be written only by that account, which has left and owes the group
nothing: by removing a device and never cutting it, or by losing its last device, it would stop every later
joiner and every new device for good, under an honest store. A failure that needs only one careless person
seemed worse than one that needs the store and a stolen key together. Members already accept a removed
device's leaving on the same terms.

## A second hole
While a group's first record waited for its author's facts, its roster was listed unverified. The store
can withhold facts for ever, so that was the same lie without the sealing. Only a one-to-one conversation,
whose id is a hash of its members, is listed early now.

## Past goings need no proof at first sight
This was the design of 0.2.0. The next section says why it went.

A member takes a record that adds it again only once its going is on its author's chain. Otherwise a thief could put it
out, and a past admin could then offer it any roster. For a device with no cache, that proof cost the group's whole
history [before its first send](catching-up.md).

It also bought that device nothing. Take any log in which a false going is followed by a rejoining that passes the
joiner's check. The store can drop everything before the rejoining, and the device takes the same record as a first
joining, with the same members and key. The one gain for a liar is that the true history before the going stays on
show, so the lie is harder to notice. Each message still needs its own cut, so nothing forged is shown.

The argument holds only for a device with no memory, and the hard part was to say when that ends.

| A first sight ends | Verdict |
|---|---|
| When the device has read up to the head | The store names the head, so it could keep a first sight open for weeks. |
| At the first send, or the first message shown | Someone who only reads never sends. And under an honest store, old messages show while a later record waits for a fact. |
| At a restart, or after a time | `link`, `status` and `watch` are three processes, any time apart. |
| **With the first verified roster** | Chosen. |

So the goings that are excused are those that came before any roster was verified, by hash and on disk. To make that
all of them, the first roster waits until the key records of the history have come. A store that claims a far head now gets a
device that has no roster, which it could always have had. Each edge has a test in `crates/sim/tests/chats/first_sight.rs`:

- A going that comes again later is no longer excused. Otherwise the store could plant it at a place where it has no
  effect, and use it weeks later.
- Every excuse lapses once the device is current.
- After a restore or a relapse, the note of the group's sponsors shows that the device has seen it before.
- **The creator is an exception,** which the first form of the argument missed. Its devices refuse a late first joining, so the
  store can't drop its first stay. With an excuse, its own removed device could sign a leaving and name an accomplice as heir.
  So its first going must be by a present device, or be led to a cut by `Proof`. Later ones are excused.

Each guard was taken out in turn. Three of those tests passed without their guard at first, and were rewritten.

## A false roster after true history
The excuse let a store, a past admin and a removed device show the group's whole true history and then a roster of their own. Looking for
the reason turned up a wider fault that had nothing to do with first sight. The line of admins for a rejoining began at the creator. So after any
*true* leaving, a creator who had long gone could offer a roster to any device, with no removed device at all.

| Design | Verdict |
|---|---|
| Keep the excuse, and hold the history before an unproved departure | The device would see just what a false first joining shows. But the held messages block the chain that would prove the departure, so it needs `Proof` anyway. Not built. |
| Excuse a departure if the admin of the verified roster undoes it | A removed device of that admin can sign both. Not built. |
| **Prove every departure with `Proof`, and begin the line at the verified roster** | Chosen. It needs no notion of a first sight, so a file, a table and three edge rules went. |

The excuse had been made because proving cost a cold send the group's whole history. That was the cost of proving *by reading the chain*. `Proof` reads
no history, and its steps are shared. In the simulator, with both accounts' devices replaced in every round:

| Departures | `Proof` calls | Time to a cold send |
|---|---|---|
| 1 | 2 | 173 ms |
| 5 | 13 | 268 ms |
| 10 | 28 | 326 ms |
| 20 | 58 | 534 ms |

A departure by a present device costs no call. One whose device is out and has no cut yet holds the group on a new device, which says so.
Each of the three guards was taken out in turn, and a test failed each time.

### What no design closes
Take a true log up to some entry, and let the admin *of that moment* sign a record that seats a stranger. Every signature is good, and there is an honest
history with exactly these bytes: the one in which that admin did so. A device that remembers nothing later must act the same in both. It must follow the honest one,
so it follows the other. The same goes for a removed device of another account, since the store can hide that removal. So the liar can always cut history off in its accomplice's
time. It can no longer show anything from after that time. Only a channel that the store does not control, such as members comparing rosters, could tell more.

## An old leaving, offered again
One gap was not of that kind. A leaving named no generation, so the store could offer an old one to a device that never saw it, after its author had come back.
That put a member out in the device's eyes, and could move the admin's post to the next member.

| Design | Verdict |
|---|---|
| Wait for the leaver's chain to accept it | A joiner starts each chain where the store says, so an old entry passes there too. Not built. |
| List the spent leavings in every key record | Each record grows with the group's past. Not built. |
| Put the generation in the entry's id | No new format, but the store must check the number, or a member could sign a leaving that the store applies and devices ignore. The ids of repeated leavings have no room either. Not built. |
| **A new body, `LeaveAt`, that names the generation** | Chosen. |

The store takes it only at the current generation. A return always makes a later one, so a device drops any leaving that names a generation before its roster's, in its own
verifying and in a line of admins. A leaver that has missed a key record now reads it first, as a sender does.

Two kinds of leaving can still be offered again. Those that 0.2.0 signed name nothing, and must go on counting, since rosters rest on them. And a restore uses generations again, so
a leaving that it lost can fit a roster of the new history, on a device that never saw it.
