# What proves a group's signer once a restore has lost it

## The problem

[A test of groups](../bugs/testing-groups.md) left four faults. Three had one cause. A group's facts come back after a restore, but what showed them to be genuine did not:

| What had to be shown | What showed it | Why that failed |
|---|---|---|
| The signer is a device of its account. | That account's journal at the store | Only the account's own devices can bring it back. Until then, later departures waited too. |
| It signed before its removal. | The fact's entry, on the chain to the cut | A restore loses the entry, and someone who was out may not read it. |
| It signed before its account's closing. | The closing's place among the facts | A restore repeats the closing on older heads. |

Now each proof stands by itself. A returned fact brings its signer's credentials, and whoever ends a right names the last fact that was signed under it.
The store keeps one row for each admin's device and group, which serves both cuts and closings. A message reads none of this.

## Options

Only the chosen ones were built. The others were ruled out by reasoning.

| For | Option | Verdict |
|---|---|---|
| A lost account | Take its facts on their receipts. | Devices can't check receipts, so a store could forge any admin. |
| | Let members bring the account back. | They lack its secrets and its invitation, and would claim its name. |
| | Put credentials into the journals that devices hold. | A member could hand others a branch that no store admitted. |
| | **Check credentials in a scratch journal, and keep them beside the fact.** | Chosen. They show only that the device once joined. A device that holds a journal of that account without this signer has the fact in doubt. |
| A return | Work out doubts until nothing changes. | It covers second removals alone, at a pass for each. |
| | Have the store show an entry from the absence. | It does not cover restores, and shows a roster to someone who was out. |
| | **The cut names the device's last fact.** | Chosen. It trusts the store at the time of the cut, as the tip does. |
| A closing | Let the first closing's place count, or go by times. | The store chooses the place, and the closed admin the time. |
| | Have the operator mark a closing as repeated, and spare all that crosses it. | After a restore, a closed admin and a store that lies could seat a reader. |
| | **The operator signs the account's last facts.** | Chosen. It costs one question to each shard, and 32 bytes for each fact in the tokens of a restore. |

The cut needed three more parts, each found by a story. If a restore loses all that a device wrote, its returned facts list it among the writers again, so that a cut is due.
A removal can be finished again before the facts are back, so its author remembers the fact that it first named. And if both happen, no cut is asked for, so the author offers it.

## A second reading of G8

The rule for returns held. Two other parts did not.

- **Building on an addition that seated no one vouched for it.** A thief adds someone who is in, and names a late era. No seat rests on that, so a member writes a key on it.
  The real removal then crosses the addition and loses by G5, and the member's own key had ended the doubt. It took a removed device and a store that lies, or a restore and an unfinished removal.
  Where facts cross a voucher's heads, it now counts only for the facts that seats then rested on. A device also looks again at the signers of facts that begin to seat someone.
- **An admin's stepping down spared a leaving its check.** A demoted admin forged the present admin's leaving on old heads, with any key, and put her own old demotion on top.
  Stepping down is never overtaken, so succession did not skip her, and she could add people. She needed only a store that lies. The exemption now takes an act that G6 punishes.

The random attacks had missed both. No honest member acted in them after the thief, and they never asked which signers a device checks.
A removed device can also appoint a present member, and have others vouch for that unawares. That was left, since [the same coalition](../../docs/security.md#false-lists-of-members) gets the post by a forged leaving anyway.

## A group that is given away

In one run a thief hands the group over with an admin's device, and the owner removes that device. In the other the owner hands over, regrets it, and removes the device.
Every signature and every order is the same. Undoing the first lets any past admin take a group back and seat a reader, with no lie by the store.
Demanding two devices would not help an account that has one, and a thief can pass the post on by leaving, which must always count.

A lost removal changes nothing. The owner can as well keep the key of a device that she has removed, and use it after a restore. With a store that lies she needs no restore,
since she can sign a removal on old heads at any time, and only the store can say that it came first. Both stories are `limit_` tests in `admins.rs`. A rule that let the owner remove the accomplice [was built, and failed](../bugs/bug-0.4-group-given-away.md).

## Checks

Each part was switched off in turn, in one build.

| Without | Tests that fail |
|---|---|
| Credentials | Two stories of lost accounts |
| The fact in the cut | Three stories of returns: a second removal, a closing and a restore |
| Listing the writer again, the memory of the first cut, or offering it | The story of the restore, for each |
| The facts in the closing | One story, and one scripted set of facts |
| The narrower vouching | One story, one scripted set, and a random attack |
| Looking again at signers | That story |
| The narrower exemption | One scripted set |

At `7f2d8d55`, 1,000 seeds each of `restores` and `rollbacks` passed, and 300 each of `aftermath` and `liar`. Only the scripted stories are known to reach the new parts.

Two tests first passed with their fix off. The random attack named its own victim in the addition, who can never vouch for that. In the story of the restore, the facts were back before the cut.

## A second reading

A model that wrote none of the above read it, tried it on real processes, and took up the three forms that were left. It found no fault in `Voucher::has_judged` or `cut_target`.

| Fault | Found by | Fix |
|---|---|---|
| **A removed device and a store that lies seated a reader.** An accomplice took the stolen key into its own account and cut it there. Devices filed that cut under the key alone, so it vouched for what the key had signed for the admin. | Reading | A cut is filed under its account too. |
| **The same two seated a reader in an old group.** The store showed the thief's addition, and then went back to before an old change. The admin [made the addition again](lost-changes-of-old-groups.md) under her own name. | Reading | No one who was in doubt is added again. |
| A restore from before a closing took the seat that the reopened account had been given since. | Reading | A repeated closing does nothing to facts that build on that closing. |
| A member without a cache could not send. The lost cut's author had been replaced too, so no one repeated it. | Real processes | Before it reads a log again, a device notes the facts that it has seen proved for its account's out devices, and names those. |
| A cut named only what the store listed, although its author had seen later facts. | Reading the argument of impossibility | It names the later one. The author took that before the removal, when the store could as well have listed it. |
| A signer with over 64 account facts held back later facts. | Left before | Credentials are only the grants on the way to the signer. They no longer show that enough devices agreed, but whoever can make them has had a key that could sign the fact itself. |
| A grant that was saved during a closing could be voided. | Left before | The operator asks again once the account is closed. If the answer differs, it signs the closing again under the same number. A new number was tried first, and on real processes a repeated command then cost a reopened account its seat. |
| The author of a lost cut was away. | Left before | Members give the signed cut back, and the store keeps it beside the log. Only its author could put it into the log. |

Each has a scripted story, which was seen to fail without its fix. The first credentials would have taken any signer of a grant. That was dropped before it was built, since a declined link holds one member's signature.

**On real processes,** random stories of 36 steps used three nodes and the command line, with up to eight accounts. Their steps were changes of members and admins, links, removals, recoveries, wiped caches, closings,
and restores, a third of them with a follower. After each restore only one member connected at first. One of about 30 left a member stuck, as above, and none of about 25 did with the fixes. No one who was out read or sent.
That first member often had to wait for the accounts whose recoveries were lost, and was told so.

**The markers of a stale key** were read, and tried once. A marker is in no chain, is charged to no one and is no message, so it changes no count or read mark. It takes a `seq`, as a key record does, and old commands write none.

## A third reading

Another model read four parts of those fixes, and asked whether a removed device, a past admin or a store that lies could seat a reader by them. One could.

| Part | Verdict |
|---|---|
| `Reducer::is_spent` | **A closed admin and a store that lies could seat a reader,** and the admin too. That is fixed. |
| `Signer::is_shown_by` | Nothing new. Each step needs the signature of a grant's author, which an honest device gives only to a complete grant. Any old key can now make up a signer, where it once took enough of them. But a device that holds that account's journal has such a signer's grants in doubt, and no cut can name them. One that holds none could as well be shown a journal from before the removal. |
| `lost_cuts.rs` | Nothing new. The store only chooses which signed cut to offer, and each device checks its signature, its account, and that its author is in or was cut later. |
| `Closure::amend` | Nothing new. A store that lies can have a later fact named when the command is repeated. But the first closing still overtakes that fact for members who hold it, and from the others the store could withhold the closing altogether. |

A closing was spent for every fact that built on a copy of it. A closing is bound to no place, so a store could put a copy into an admin's earlier stay, where a later era's addition outlives it.
The closed admin built on that copy, and the real closing no longer overtook her. Now it is spent for an author only if the fact that seated the author builds on it, and that takes another admin's act after the closing.
A scripted set of facts in `rules.rs` failed without the fix, and a second one keeps the honest case. The other three verdicts rest on reading alone.

A further model read that fix, and ran nothing new. It found no way to a seat by a closed admin, by two together, or by a past admin: a seat that builds on a copy of the closing must be given by someone, and is void if that one is overtaken.
One honest history is now void: an admin whose seat came after a restore and crosses its lost closing, and whose later facts cross a repeat of that closing. That takes a reopening and two losses, and it seats no one.
The reference model was changed along with the rule, so their agreement shows nothing about the rule itself.

The false claim to be current that the stories of `restores` had reached [had another cause](../bugs/bug-new-lost-push-linked-to-a-later-head.md).

## Trying to end the two limits

**Long lines.** The count of grants was lifted to 1,000, to see what else bounds a line. Lines of 65 and 128 devices then came back, and one of 256 did not, since a grant takes 2.7 KB and a page has 512 KiB.
With 1 MiB for credentials, 256 came back and 400 did not. Checking a line took 5, 10, 18 and 24 ms at those four lengths, in a test build, and a node does that on a thread that serves others.
So no length is enough, and a longer one lets any member stall a node. The limit is now 256, which costs a node what a full call of facts already does. Credentials in pages would end the limit, and were not built.

**Closings.** A closing named only last facts, and one that no device had seen was lost for good. The store now remembers a device's last 32 facts in a group, and the closing names them all if it has room, latest first.
That mends a loss of up to 31 unseen changes, and the same story fails with 32. The limit of last facts rose from 256 to 1,024, which no test reaches. It can't go, since the list is copied into each group and a fact has 96 KiB.
A closing for each group would have no such limit, but the store could then show a group the one that names nothing. Closings for ranges of groups would avoid that, and were not built.

## A lost cut whose author is out

Such a cut counts only if the rest of its author's chain leads to that one's own cut, and a restore loses that chain.

| Option | Verdict |
|---|---|
| Members keep the chain's digests, and give them back. | Not built. That is 32 bytes for each later message of the author, at every member, and needs pages. |
| The next cut's fact vouches for all the account's devices. | Not built. It would also cover what an older device forged in that fact's past. |
| **Whoever removes the author first signs its cuts again.** | Chosen. No message changes. The store notes each cut that names a fact, and lists it as missing when its author's cut falls due. |

Only cuts from the log are repeated. The first draft also took those that members had given back, so a removed device and a member could have had a forgery signed by an honest store.
A store that lies gains nothing, since it could already list any cut as missing. By reading, that is a weakness of its own: a device that never saw the first cut signs whatever end the store then names.

The story that had failed now passes with 2, 5 and 17 recoveries, also if the admin has left. A cut is repeated at most 16 times, or an account could have a number of free entries that grows with the square of its devices.

## What is left

- **A device is removed after a restore, before its lost facts are back, by one that had not seen them.** Its cut can't name them, and they look like a thief's. If the store could have the cut widened later, one that lies could have any forgery named.
- **All 17 authors of a lost cut are out, and no device of that account connects.** The cut that members give back then proves nothing.
- **A lost signer ends a line of 257 devices,** each approved by the one before.
- **No device brings back any fact that a closing names in a group.** A restore can then void the earlier grants, and members are told.
- **A store that lies at the time of a closing** can have a fact named that it shows only later. The admin signed that before the command ended, so the store could as well have shown it then.
