# A group's facts on the device

## The problem

A group's members were ordered by the store's log, and only its one admin could repeat a change that a restore had lost. A [ledger](groups-after-a-restore.md) on each device patched that, with five kinds of message hidden in entry ids.
Each patch left a narrower failure. Seven known issues remained, and the simulator had to exempt about 4 in 100 stories from its check of the members. In two stories of 20,000, someone who had been removed sent a message.

[The rules](../../docs/groups.md) now make the members a function of a set of signed facts. This file is about how a device uses them.

## The decisions

**Facts are fetched, and entries only cue that.** An entry names the heads, and a device that does not know them asks for the rest of the store's list. The list has each fact's place in the log, so a key record is checked against the members at its own place.
Carrying facts inside entries would save a round trip for each change. But a joiner can't read earlier entries, and a fact that is given back has no entry of its author's.

**What follows from the facts is stored.** A send reads that one row, and the facts are loaded only when one arrives or a stolen device is in question.

**A change is done once its receipt is held.** The ledger had special cases for a change that was saved, but not read back before the next restore. The command now waits one more round trip, and those cases are gone.

**A device goes by its own facts, and builds on the store's.** If the store does not take some back, the device still writes keys on the store's heads, but none that seats someone whom it knows to be out. Refusing to send at all was simpler, but one lost account that never returns would then stop its groups for good.

**A member needs no seat.** An account that a restore has lost is a member by the facts, and is left out of key records until it is back. That replaced the handing on of joinings.

**A new device begins at a late key record.** Each change of a group of 1,000 has a record of about 70 KB, and a device used to read them all before it could send. Since facts vouch for each record by itself, the earlier ones are now checked with the old messages, on a roster of their own.
Groups that began before 0.4.0 don't get this for their old members, whose records rest on each other.

## Wrong guesses

- We first took the store's cursor for the device's place in the list. A store that once left a fact out could then have hidden it for good, so the device works the cursor out by itself.
- We took "not in the conversation" from the store as final. A device whose joining had been lost was told that before it had noticed the restore, and its leaving was refused. It now exchanges facts first, if its own say that it is in.
- We took a joiner to trust whoever added it. An old test showed that it must not, if that device is out and no one else has built on the change.
- A message may be read before its key record is verified, and that became the usual order on a new device. An edit that was read so was not kept for a member who was out, so edits now wait for the record.
- The first 2,000 random stories passed without voiding a single joining, since some device that knew of the loss was nearly always awake. Both modes now also put those devices to sleep, and have the others make changes. That voided 36 joinings in 500 stories of `restores`, and 10 in 600 of `rollbacks`.
- We had a device supply a lost title only just after facts had come back, and the stories did not compare titles. Once they did, 7 of 2,000 left a member with an old or empty title. A device now looks for the title in each latest record, and writes another record if it is missing. All 2,000 then passed.

## What is weaker

A store that lies, with a removed device of the only admin, can make that admin leave, and the next member can then add people. Version 0.3.0 fooled every other member in the same way, but not that admin's own devices, which asked for a proof from the leaving to the device's cut.
A leaving that was lost and given back is on no chain, and has no such proof. If its device was removed afterwards, a new device holds the same facts as under the forgery. Refusing both would stop an honest group for good. The lie needs a present member's help, who can read the group anyway.

Changes that earlier versions wrote are [made again](lost-changes-of-old-groups.md) after a restore, and not given back.

## What it costs

`lanternpost-lab scenario turnover` runs three nodes and 1,000 members' devices on one machine. A new device has opened the group once it shows the title and all members, and has had a message saved. That time starts with its approval.

With two changes behind the group, we ran release builds in turn on an idle machine with 32 cores. Two of the three runs of `32ed53f` passed our limit of 80 s and gave no figures. The finished runs took 74 to 78 s.

| Median of 21, until all show it | `ed98e36`, three runs | `32ed53f`, one run |
|---|---|---|
| The first message after a member's removal | 21, 29 and 37 ms | 22 ms |
| An ordinary message | 15, 18 and 17 ms | 17 ms |

The full scenario needs about 18 minutes, and our limit stopped it after 9,000 changes. A later run finished, on a busy machine, and [the manual](../measurements/earlier-figures.md#devices) has its figures. A change took 147 ms there.
Before that we timed one of 200 such changes and 9,800 appointments and demotions, which has as many facts but far fewer key records. These are single runs of a test build, on a busy machine.

| | Copying the facts at each change | Extending them in place |
|---|---|---|
| A late member's new device opens the group | 557 ms | 353 ms |
| The founder's new device opens it | 788 ms | 687 ms |
| The first message after a removal, median and slowest of five | 455 and 546 ms | 45 and 69 ms |
| An ordinary message, median of five | 31 ms | 15 ms |

A device first checked each new list on a copy of all its facts, so that a bad list would leave no trace. A thousand devices then copied 10,000 facts each at every change. A fact that continues the line, with a known signer, is now checked against the present members alone.
Only the third row is that change's gain. The others differ with the machine's load.

A group that began before 0.4.0, with a long history, was not timed.
