# After a rollback, a lost block overrode an unblock on devices that were linked later

**How it showed.** An independent model tester found it, on real processes, with seed 9202 of the promise check. Every disk was put
back, which lost a block. The phone gave the block back just as the laptop ran `unblock`, which exited 0. Both then listed no block.
But every device that was linked or recovered later hid that person, and had the cluster mute them for the old devices too. In the same
way a lost `unblock` could undo a `block`. A script that makes the two cross showed it in 2 to 4 of 16 accounts.

**Cause.** A setting that is given back ranks at its first place, or at that of its note if that is lower. After a rollback the first
place is one of the lost log, and the store uses it again. So an unblock that was saved after the phone had read its settings, and before its
note was saved, could have a lower place than both. Devices that saw the rollback add 2^40 to the unblock's place, so it won there. A later
device adds nothing.

**Fix.** After a rollback, a device first saves an empty note, then has its settings confirmed, and gives nothing back with a place beyond
the last that it has read of the present log. It has seen whatever was saved up to there, and whatever is saved later ranks higher. The
empty note makes that place higher than that of every setting which outlasted the rollback. No format changes, and notes are folded as before.

**Options that were not taken.** The device could compare after its note is saved, and send a correction. A kill between the two would leave
the fault, and a correction needs a place above the note, where it can tie with a true setting. Or the device could use the last
place that it has read, with no empty note. Then a lost setting ties with the last one that outlasted the rollback. Both were only thought through.

**Tests.** `a_setting_that_crosses_a_lost_one_wins_on_a_later_device_too` in `crates/app/src/stances/tests/rollback.rs` saves the crossing
setting before, between and after the notes, in both directions, and failed without the fix. Two tests beside it show that a lost setting which
nothing crosses still returns, and that a restore still takes one note. With the fix, the tester's script held in 48 of 48 accounts in each
direction (a third of them with shorter delays), while the old program failed in 2 of 16 beside it. With nothing crossing, the lost setting returned in 16 of 16 in each direction.

**Cost.** After a rollback, each device that holds settings writes one more small message and reads its own chat once more. If that chat is out
of reach, the sync warns and the next one tries again. A device can also write the empty note after a restore, if it notices that restore
in two steps and holds a setting that was made since. No place is lowered then.

## The later fix

That repair left three stories wrong: two lost settings about one person, a crossing while the own chat was held back, and a restore just before the rollback.
A second kind of note, with the places of the lost log, mended only the first, and not when two devices gave back at once.
[A version for each setting](../decisions/versions-of-settings.md) has replaced the repair, and all three pass.
