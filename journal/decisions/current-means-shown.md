# "Current" means that every saved message has been shown

## The problem
A held sender counted as done after two answers that did not help. So `sync` succeeded, and `status` said `current`, with a saved message
unshown. It happened with no fault at all: a proof's cut named an epoch that the reader lacked, that counted as the second answer, and
the sync ended before the facts came. A scripted story showed it at 20 of 20 seeds. `status` never looked at conversations.

## Options
| Design | Verdict |
|---|---|
| Show a removed device's message on the store's word that it was saved before the removal | The store and a thief could then write as that device for good. Only the account's cut makes it safe. |
| Wait until nothing is held | One absent contact would make every `sync` and `history` sit out its whole timeout, and say nothing of why. |
| Succeed, and warn | A script would take exit 0 for "I have everything", which is the fault itself. |
| **A third state: caught up, but holding** | Chosen. The count ends the wait, the answer is `Error::Held`, and an event gives the reason. |

A hold is reported only after half a second, so an ordinary removal is waited out and the page does not flicker. An out device's parked
key records hide nothing, so they leave the device current. `status` waits up to 1.5 s to catch up, and its old meaning is `account_current`.

The cost is that a contact who removes a device and never connects again leaves new devices not current for good. That is true. I had written that everything else works meanwhile, and a
scripted story with a linked and a recovered device found that it nearly does. They read all other senders, send to that contact and in its groups, and can themselves be linked or recovered meanwhile.
A device that removes itself causes no hold at all, since contacts hear of that only once another device has published a new epoch.

The exception is a group whose latest change of members was signed by the removed device, and on which no one else has built. Every member's sends there are refused until the cut comes.

| Way out | Verdict |
|---|---|
| Trust a change that this device saw before it heard of the removal | A lying store chooses what a device hears first. It does nothing for a new device either. |
| Seal the key only to those who were members before the change | For a group that the device founded, that is no one. Otherwise true members get placeholders for good, from a send that was called saved. |
| Have the remover sign its cuts before the removal | The removed device can write until it is barred, so its last entries are not known until afterwards. |
| **Refuse, and say what it waits for** | Kept. |

None of the others was built, because of this argument. A change saved just before the removal and one forged after it are the same bytes, and only the cut tells them apart.
Sending in the first case therefore means sealing to a thief's accomplice in the second. A refusal gives no wrong answer, and the members can still leave and start another group.

## The check
The simulator notes which messages the nodes give to each account, and when each was saved. Whenever a device claims to be current,
a second device is opened on a copy of its disk and asked what it holds. A claim is kept, since proof that a message was for that account
may come much later. In 250 seeds of each of seven modes it checked 100,000 claims. With the old rule put back (`--break D8`) it fails.

## Devices that differed after a workload
A workload of short visits and racing device changes ended with accounts whose devices had different roots: 1, 4 and 4 in three runs of
0.2.0. The guess was an account left unsettled, which rotates during the last visit. That was wrong: every state was settled. Printing
each such account's latest facts showed a *rotation on old parents* at the end of the journal, up to six epochs behind the head.
A device had made it to settle the account, and had gone offline before it was stored. The flow kept it, and sent it at the next connection,
over a minute later in one case and long after others had settled the account. Devices that had just synced were then behind, and every conversation
needed a new key. So it was the product. That flow now ends with its connection, and the next one's facts decide afresh.

Four runs since have had no differing devices and no missing message. One of them, whose operations ran three minutes late on a busy machine, reported
67 shows to a user outside the group. The five that it printed were of one user in one group. The checker orders joinings and leavings by when they fell due, and one
joining there kept failing for 80 s, so it may have paired them wrongly. That is a guess: the run kept no record, and the same seed was clean when it did.

A model review then found that the checker could be wrong in just that way. The lab repeats a joining that was saved but not answered. If the user has left
between the tries, the second adds it again, and the checker, which put the leaving last, called all that followed a show to an outsider. A planted record
reproduces that. Changes are now ordered by when they began and ended, and by when they fell due only if they overlap and neither was repeated.
Without the record it is not proved that this is what the run met.

I also made `sync` wait for a due rotation. No test failed without that, since a sync already finishes the removal that unsettled the account, so it went.

## Every timeout and count in the client
| Limit | When it runs out | Verdict |
|---|---|---|
| Two answers for a hold | The sync ends | **Decided "current". Fixed.** |
| 1.5 s for a list of devices or changes | The local list is given | **Passed for the present one. The command line now warns.** The page already did. |
| The same count, for a group's title | "No group is named" | **Could be a held group. The message now says so.** |
| 500 ms and 5 s for one's own forgotten sends | A message was sealed anyway | **Decided the order.** Removed when homes got runs. |
| 5 s between a push's date and its neighbours' | A rollback was suspected | **A guess.** Replaced by log hashes. |
| 24 calls for the heads when approving a link | The new device takes them itself | Messages saved until then are history, not news. None is missing. Left, as is a list too long for the note. |
| 1 s for the first heads | That shard's history keeps its senders' order | Costs time only. |
| 10 s for a key's repair | A placeholder shows | Says "unreadable", and a later repair opens it. The device counts as current. |
| A send's deadline, and its last calls 1 and 2 s before | Refused only if every copy was turned down, else unconfirmed | Sound. |
| A name's lookup | That call is refused | Sound: nothing had left. |
| 10 s for a cut, a key request or an answer; 3 s for a step of a replay | The entry is dropped | Its cause queues it again. Sends stay stopped while someone who went is seated. |
| 4,096 cuts in one proof, 65,536 witnesses in a line of admins | The entry stays held | Reported. |
| 1,024 void hints, 16,384 steps of proofs | They are asked for again | Costs time only. |
| 16 tries of a change, 3 remakes | Refused | Each try was answered, so nothing was changed. |
| 8 facts in a recovery; any change's deadline | Unconfirmed or removing | Claims nothing. |
| 6 tries for a link's code | No such code | The store's own answer, each time. |
| 2 s for members' names | The name is empty | Claims nothing. |
| Pings, dials, sign-ins for each node, 30 s for a call | Another node is tried, and open calls count as unknown | Sound. |
| Retry pauses, 20 and 50 ms of patience for a gap, head starts for a send, renewal of keys | Work happens sooner or later | No answer depends on them. |
