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

## What is left

**Two lost settings about one person.** If a rollback loses both, and one device holds only the earlier, they rank in the order in which they
are given back, because the present log is shorter than both places. That device keeps the earlier one, and later devices take whichever came
last. This was so before the fix, and
`known_issue_the_later_of_two_lost_settings_wins_whichever_is_given_back_first` shows it. Lowering the places, as the fix does, does not
help: the test fails in the same way with it. One number can't both keep the order of the lost log and stay below every later setting. Setting the standing again ends the difference.

**The attempt.** We added a second kind of note, with the places as they were in the lost log, which counts only on a device that saw the rollback. That test then passed, and so did
the other order. But when both devices gave back at once, each before it had read the other's note, a later device still took the earlier setting, while the old device had the later one. So the devices
still differed. It also needs a note that version 0.2.0 can't read. It was undone. A whole fix needs both numbers in the index too, and that was not built.

**The crossing itself** is still possible in two cases, which were found by reading. One is that the account's own chat is held
back before the empty note, so the device can't tell where the present log ends. The other is that the rollback follows a restore after which the
device had not yet finished giving its settings back.

- `known_issue_a_crossing_setting_wins_although_the_own_chat_is_held_back`
- `known_issue_a_crossing_setting_wins_although_a_restore_came_just_before_the_rollback`

The same attempt covered both. For the first, the device gave nothing back while its chat was held. That test passed, but a lost block then did not return for as long as the hold lasted, even with nothing crossing it, which is worse.
For the second, it wrote the empty note whenever it held a setting from since the last restore. That test passed, and no other test of the app failed for it. But every device that is linked or rebuilt in a restored cluster would then write
one more note and wait for its own chat, with no rollback at all. We judged that change to an ordinary path too risky for so rare a gain, and undid it.
