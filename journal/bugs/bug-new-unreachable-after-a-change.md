# A command said that nothing was changed after it had made its change

An independent model tester found it, on real processes, by cutting the link after each write in turn.

## How it showed
`recover`, a pending `device remove`, `block`, `unblock` and `proposal decline` could end as unreachable, which says that nothing was changed, after the cluster had taken the change.
And a `group leave` that had ended as `removing` could not be repeated: the repeat was refused, since the account was no longer in the group.

## The cause
Each step of a change had to remember to replace the answer for the deadline, and some did not. The app passed on the error of a step that follows the change.

## The fix
A flow now notes for itself that a call which changes the account has been answered, or lost on the way. From then on it ends as unconfirmed where it would have been unreachable. The app does the same after it has saved a
setting or made a recovery. A leaving that is repeated counts as done, and goes on to its confirmation. That was [too wide at first](bug-new-old-leaving-confirmed.md).

Tests: `a_change_that_the_cluster_has_taken_is_not_called_unreachable` and `a_leaving_can_be_repeated_but_a_removed_account_is_told_that_it_is_out`.

**Cost.** None that users see.
