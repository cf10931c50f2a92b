# What proves a group's signer once a restore has lost it

## The problem

[A test of groups](testing-groups.md) left four faults. Three had one cause. A group's facts come back after a restore, but what showed them to be genuine did not:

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
A removed device can also appoint a present member, and have others vouch for that unawares. That was left, since [the same coalition](../docs/security.md#false-lists-of-members) gets the post by a forged leaving anyway.

## A group that is given away

In one run a thief hands the group over with an admin's device, and the owner removes that device. In the other the owner hands over, regrets it, and removes the device.
Every signature and every order is the same. Undoing the first lets any past admin take a group back and seat a reader, with no lie by the store.
Demanding two devices would not help an account that has one, and a thief can pass the post on by leaving, which must always count.

A lost removal changes nothing. The owner can as well keep the key of a device that she has removed, and use it after a restore. With a store that lies she needs no restore,
since she can sign a removal on old heads at any time, and only the store can say that it came first. Both stories are `limit_` tests in `admins.rs`.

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

## What is left

- **A device is removed after a restore, before its lost facts are back.** Its cut can't name them, and they look like a thief's. If the store could have the cut widened later, one that lies could have any forgery named.
  The same holds while the device that wrote a lost cut is away. Another member may have seen that cut, and could in principle give it back. That was not built.
- **A fact that is saved between the operator's question and the closing** is not named, and neither is any past the limit of 256. A restore can still void those. So it can if no device brings back the named fact itself.
- **A store that lies at the time of a closing** can have a fact named that it shows only later. The admin signed that before its closing, so the store could as well have shown it then.
