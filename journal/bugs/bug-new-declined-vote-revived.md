# A restore revived a vote that had been declined

An independent model tester found it, on real processes.

## How it showed
A device asked for a removal, a backup was made, and the device declined. After a restore the bars were back, and the device would have made the removal final three days later without a word.
If a thief had voted against the same target since, its repeated vote made two, and an innocent device was out for good. A backup that followed did not help, if the nodes died right after the decline.

## The cause
The device remembered its votes across a restore, but not its declines.

## The fix
The vault keeps each target that the device has declined, with the era and with [the count of its votes](bug-new-late-vote-undoes-a-later-one.md) at that time. In a new era the device sends that withdrawal again, before it repeats any vote or finishes any removal.
Asking for the removal again drops the note. If a home that was put back to a copy still has it, the old count keeps it from lifting the later bar.

`a_decline_that_a_restore_has_lost_is_repeated` and `a_declined_vote_does_not_count_after_a_restore` failed before the fix. `a_repeated_decline_leaves_a_later_request_standing` covers the copy.

**Cost.** One row in the vault, and after each restore one request for each declined target.

## The repeat could lift a later bar
An independent model tester found that the fix had brought a new bug. A restore takes the store's count of votes back, so the old count could be higher than today's. If the repeat stalled on its way, and the device
then asked for the same removal, the late copy lifted the new bar. That happened in 14 accounts of 60 behind a connection that stalled, and in 1 of 570 with a paused node.

The device now first fetches the pending removals. It repeats the withdrawal only if its vote is listed, and names the lower of the two counts, so any vote that it casts afterwards outranks the copy.
`a_withdrawal_that_is_repeated_after_a_restore_lifts_no_later_bar` failed before, and the tester's script lifted no bar in 60 accounts. It costs one more request for each vote that a restore has revived.

## A device that is out did not repeat its decline
The same tester found this. A removed device keeps its vote for three days, and can decline. But its `sync` ended without signing in, and the review of votes passed over it. Its revived vote and one other then removed a device for good.

It now repeats its withdrawals when it syncs or lists the proposals. `a_removed_device_repeats_a_decline_that_a_restore_has_lost` failed before. If such a device has ever declined a removal, its `sync` waits up to 1.5 s to sign in before it says that it is out.

## Ballots
Until that device connected, its vote still counted, so a second vote could make the removal final. [Ballots](../decisions/ballots.md) have replaced all of the above. Any device brings the decline back, and a vote from before a restore completes nothing until its device renews it
(`a_declined_vote_completes_nothing_while_all_who_hold_the_decline_are_away`). Meanwhile it bars, as it must if it was never declined.
