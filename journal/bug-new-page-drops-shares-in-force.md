# "Keep the old ones" erased shares that were in force

## How it showed

An independent model tester found it in Chromium. After **I have saved them** had timed out, or had been pressed in another tab, the dialog still offered **Keep the old ones**.
That succeeded, and erased the new shares, which were in force or soon came to be. The user kept a dead set and was told nothing.

## Cause

Dropping the prepared shares deleted their row without looking at it, and the dialog was drawn only once. Preparing another set overwrote the row in the same way.

## Fix

The page names the shares that it drops. That succeeds only if they are still the prepared ones and no confirmation of them is unanswered.
The row lists each unanswered confirmation, with a digest of the shares that it would replace, so one tab's failure can't clear another's doubt. No other set is prepared while such a confirmation could still land.
After a failed confirmation, the dialog says that both sets must be kept, and loses the button.

**Cost.** After an unanswered confirmation, the only way on is to confirm again.

## Tests

`shares_that_may_yet_come_into_force_are_neither_dropped_nor_overwritten` and `the_old_shares_are_not_called_kept_once_another_tab_has_replaced_them` use a model of the device.
`shares_whose_confirmation_never_left_can_be_dropped` is their control. The tester's script passes in both forms.
