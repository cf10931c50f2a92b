# A version for each setting

Settings ranked by their places in the account's chat with itself. A rollback uses places again, so [a lost setting could beat a later one](../bugs/bug-new-lost-setting-wins-on-a-later-device.md).
The repair wrote an empty note, read the chat again and lowered every place, and still left three stories wrong.

A setting now has a version, which it keeps when it is given back. It is the cluster's date of its message, or one above the version that it replaces if that is higher. The repair is deleted.

| Order by | What goes wrong |
|---|---|
| Place | See above. |
| A counter alone | A device that never saw a lost setting counts from below it. |
| The date alone | After a clock that ran ahead, `unblock` would exit 0 and change nothing. |
| The device's own clock | Devices disagree, and the cluster dates each message anyway. |
| The date, or one above the replaced version | Chosen. It needs both a lost setting that the writer never saw and clocks that went back past it. |

## Thieves

A thief could claim the highest version, which has no successor, so a version may lead its message's date only so far. The limit moves on with the date, and so the owner's next setting always fits above the thief's.

We first meant that lead to be seconds. But then a cluster whose clock had been a year ahead could change none of that year's settings, which places had always allowed. So the lead is longer than any clock is wrong.
The cost is that a block which is made before the device can read a thief's setting may lose to it, and has to be repeated.

Only the latest 100,000 settings of a kind count. If a thief has filled a kind, a new setting passes the highest version there.

## Old settings

Those of 0.2.0 and 0.3.0 keep their places as versions, below all new ones. Of two with one version a block wins, so no tie depends on the order of arrival.

The tests are in `crates/app/src/stances/tests/rollback.rs`.
