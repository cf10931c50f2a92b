# "Keep the old ones" erased shares that were in force

## How it showed

An independent model tester found it in Chromium. After **I have saved them** had timed out, or had been pressed in another tab, the dialog still offered **Keep the old ones**.
That succeeded, and erased the new shares, which were in force or soon came to be. The user kept a dead set and was told nothing.

## Cause

Dropping the prepared shares deleted their row without looking at it, and the dialog was drawn only once. Preparing another set overwrote the row in the same way.

## Fix

The page names the shares that it drops. That succeeds only if they are still the prepared ones and no confirmation of them is unanswered.
The row lists each unanswered confirmation, with the recovery key that it would replace, so one tab's failure can't clear another's doubt. No other set is prepared while such a confirmation could still land.
After a failed confirmation, the dialog says that both sets must be kept, and loses the button.

**Cost.** After an unanswered confirmation, the only way on is to confirm again.

## A bug that the fix caused

A model review found it. If a confirmation never landed and `shares replace` then put a third set in force, the doubt stayed. The page could not drop the prepared set, and the shares that it was to replace no longer confirmed it.
The doubt now ends once the cluster's current answer shows a key that is neither the prepared one nor one that was to be replaced. `shares_whose_confirmation_was_overtaken_by_a_third_set_can_be_dropped` shows it.

## Tests

`shares_that_may_yet_come_into_force_are_neither_dropped_nor_overwritten` and `the_old_shares_are_not_called_kept_once_another_tab_has_replaced_them` use a model of the device.
`shares_whose_confirmation_never_left_can_be_dropped` is their control. The tester's script passes in both forms.
