# Bars that outlast an outage and a recovery

0.6.0 barred without the ledger, but only where one change did it alone, and every recovery dropped the bar. Testers showed six ways round that. All options below were reasoned through, and only the chosen ones were built.

## Votes

| Option | Verdict |
|---|---|
| Give a refused fact the allowance of a signature. | A device that a prepared fact has put out is refused as no holder, and one that had once spared the thief is told so only when the ledger is back. Each would need a rule of its own. |
| Count each device's changes, eight at most. | A removal is repeated every two seconds, so the owner would use up her own allowance. |
| **A device whose removal waits also casts a ballot, and different requests are counted.** | Chosen. A ballot counts from any device that has a vote, and is also what others can give back. |

A thief can put anything else on such a ballot, such as the end of its own bar on the owner. That is only prepared, so it lifts nothing.

## `trust-disk`

| Option | Verdict |
|---|---|
| Keep the bars alone. | Nothing would end them. |
| Store the commands, and judge them again. | A vote that had lapsed since an old backup would become a removal. So we would still have to know whether the ledger has it. |
| Keep everything, if the ledger has no later record. | Another account's record would free the thief. |
| **Compare the replay with each subject's prepared changes.** | Chosen. If it brings nothing else for that subject, the rest still follow, exactly as after a power cut. |

A shard that opens without its ledger has nothing to compare with, and applies them.

## A restore

The asker's fact can't be shown, since no fact may be seen before it is written. A ballot can: it is the device's own word, and S9 already says when one comes back. It does not after a later ballot of that device, or once either side is out.

A group has no ballots, so its members are shown the signed departure. With an ordinary receipt, a member who had slept could bring it back after its target had been added again. So the receipt also covers the seats that it ends.
Members hear of it by a marker, since a device that syncs asks only about logs that have grown.
A device at first fetched the list whenever it started with a bar in its vault. Seed 7200114 of `outages` showed that this held up reading offline, so only a new era does that now.

## What is left

A restore that loses a bar frees its target until a device that knows of it connects. A thief who connects first reads what is sent in between. Nothing outside the devices holds that bar.

A thief who barred the owner during an outage, unseen by her, can give that ballot back after a restore, even if he is barred himself by then. She is then barred too, until her two votes count.
