# Undoing a theft

## The problem
In 0.5.0, `--undo-hours` replayed the settings without the thief's, and wrote the difference as new settings. Only the home that
ran it knew of the theft. Six faults came from that one choice, and each had a failing script or test:

| Fault | Why |
|---|---|
| A thief's "verified" came back from under the owner's block. | The difference saw only the top standing. |
| Read marks and acceptances stayed. | No setting takes either back. |
| A setting that another device gave back after a restore stayed. | It came after the difference was written. |
| Deleting `cache/` dropped an awaited undoing. | The theft was a row of the cache. |
| A removal that was declined elsewhere undid a retired device's settings. | The decliner did not know of the theft. |
| A second theft, undone from another home, brought the first thief's settings back. | That home did not know of the first. |

An accomplice whom the thief had added to a group read on, and the command printed only `confirmed`.

## Settings: one report
The theft is now itself a setting, and the fold skips what it covers. When the set of thefts that count changes, a device
folds its chat with itself again. That is one pass, as the replay was.

A thief can write reports too, so the question was whose report counts.

| Rule | Verdict |
|---|---|
| The latest report is judged first. | It was the plan, and fails on paper. The owner reports, and a thief who is not out yet answers with a later report or withdrawal. With two devices it can have each withdraw the other's. A report that it plants against a laptop also lies in wait until that is retired. |
| Write the report only once the device is out. | Then it is always the latest. But only the asker knows of the theft until then, which is the old design. |
| **A report counts only if its author outlasted its target.** | Chosen. The journal orders the removals, so the device that went last is judged first, and there is no circle. A device can't withdraw a report about itself, and a planted one dies with its author. |

A device can shorten only its own report. Otherwise a second home that was given `--undo-hours 1` a day later would bring
the thief's settings back.

We first meant to write the report before asking for the removal. It goes after, since nothing may delay that, and a barred device
can write nothing anyway. So the home still keeps an order, now in its vault, and a small loop carries it on.

**Copies keep their author.** A note that gives settings back has a tail that names who first made each. 0.5.0 reads the note and
ignores the tail. A copy counts only if neither its carrier nor its author is covered, so a thief gains nothing by naming
the owner. Keeping the author in every stored setting would have cost 38 bytes each for a case that needs a restore, so the giver looks the
authors up in its history instead. A copy from 0.5.0 names no one, and is skipped if it is of the theft's hours.

**Devices of 0.5.0** can't skip, and would go on telling the cluster of the thief's blocks. So the asker still writes the difference.
Our first sketch counted those notes everywhere. That launders a second thief: if both changed one setting, undoing the later one restates the
earlier one's value under the owner's name. So a tail marks them, and this version folds them only into a second, unfiltered copy.
That copy exists only after a theft. It also gives the version that a new setting has to pass, and whom to tell the cluster about.

## Groups: ordinary facts
The group's log is read again without the stolen devices' facts, and without the acts of admins whom they appointed. The difference from the present
state is a list of ordinary changes, which the owner signs as any admin would. It gives no one a power, and a second run finds nothing to do.

- Only the device that asked makes them. If every device acted on a report, a thief's report would have the owner's laptop empty her groups under its own signature.
- A fact's time is its signer's word, so a thief could date its addition before the theft. The store now keeps the time at which it admitted each fact.
- Rank is the order of appointment. A thief who demotes and reappoints changes it, so the undoing appoints anew from the first admin who is out of place.

It works only while the owner is still an admin, which is why [resignations wait](resignations-wait.md).

## Two ways round it, which a tester found

**A device of the thief's own.** The thief linked one, acted on that, and had it remove itself. The undoing went by the named device, and so listed nothing. It now follows the links from that device.
It reports by itself only a device that is out, whose link is dated within the theft, and that no one but the thief's devices signed. A link's date was its author's word, until [the store dated links](../bugs/bug-0.6-thief-backdates-a-link.md).
Any other approved device is listed, with the command that undoes it. Undoing every approved device would have cost the owner her own laptop's settings.

**The owner repeats the thief's word.** `contact add` and `unblock` saved the standing that they kept, under the owner's name. Saving nothing would lose to a block that comes back after a restore, and two
notes could be parted by a crash. So one note has a tail with what she asked for and who gave the rest, and it is read as two settings. 0.5.0 reads the note alone.

## What is left
- The order in which members joined is not restored. It matters only when no admin is left.
- A fact from before `cluster upgrade`, or one that came back after a loss to a device that had not seen it, has only its signer's date.
- A report that the thief's last hours cover is void, even if the owner made it. The list of acts names it, and she can repeat it.

An undoing's own facts are [marked since 0.7.0](facts-name-their-cause.md).
