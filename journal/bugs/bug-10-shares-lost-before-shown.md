# Bug 10: shares were erased, or the old ones died, before the owner had the new ones

## How it showed

1. A sign-up's answer was lost. `status` said that there was no account, so the user ran `link`, `recover` or a sign-up
   under another name. Each erased the only copy of the shares. The page did the same.
2. `shares replace` could not write its output. The old shares were dead, and the new ones were only on that device.
   Once it was removed, the owner had none, and `signup` on the removed device printed them.
3. A kit that could not be written was a warning with exit 0, and the shares were erased.
4. The kit's folder and a redirected standard output were not synced before the erasure.

The page's replacement (old shares dead after a timeout) had already been fixed in 0.3.0, by showing first and
installing last. `account.test.js` shows that.

## Cause

Each step that depended on the shares came before the step that got them to their owner.

## Fix

- **An unfinished sign-up is settled first.** Any other way of joining sends the stored first fact again, with its
  stored invitation. If the account then exists, the command is refused and says how to see the shares, and the page
  shows them. The sign-up is given up only on a denial, and only if its name does not lead to its account. Commands
  take turns at this, and a home can't change clusters meanwhile. A first fact is stored only once there is a
  connection, so a wrong address binds the home to nothing.
- **The command line prints first and installs last,** as the page does. The new shares are derived from the old
  secret and a random salt in the vault. So a repeat prints the same set, and the device never stores it.
- **The library has no one-step replacement.** `replace_shares` retired the old shares before it returned the new ones,
  which were then lost with the device. No call that returns only once can show first and install last. So a program now
  calls `new_shares`, has the user save them, and calls `install_shares`.
- **A device that is out hands out no shares,** by any command.
- The kit is written, and it and its folder are synced, before anything else. A failure exits 1. Standard output is
  synced if it is a file.

| Option for the replacement | Verdict |
|---|---|
| Keep the new shares in the vault until the end | After a kill, shares in force stay on a device that may be stolen. |
| Draw a new set at each attempt | After a lost answer, the user holds several sets, and can't tell which works. |
| Derive them from the old secret and a salt | Chosen. The salt is worth nothing without the old shares. |
| Always print a second line with the status | It breaks scripts that read one JSON value. The line is repeated, with `backed_up`, only if the backup has stopped. |

My first idea for the sign-up was to give it up on any denial. But a repeat with a mistyped invitation is denied
although the account exists, which would have erased the shares again.

## Tests

In the simulator: `nothing_that_follows_an_unanswered_sign_up_erases_its_shares`,
`an_unfinished_sign_up_is_named_and_outlasts_a_wrong_invitation`, `two_sign_ups_at_once_make_one_account_and_give_its_shares`
`a_removed_device_hands_out_no_shares` and
`a_replacement_whose_device_is_lost_at_any_step_leaves_the_owner_shares_that_work`. On real processes:
`old_shares_work_until_the_new_ones_are_printed_and_in_the_kit` and
`a_sign_up_whose_kit_was_not_written_fails_and_keeps_the_shares`. The syncs were checked with `strace` and a modelled
power cut, and have no test in the project.

## Cost

Printed shares are no longer proof that they work: the exit code is. The first line of `shares replace` has no `status`.
A refused sign-up takes one more call. A program that called 0.2.0's `replace_shares` must change to the two calls above.

## Attempts to break it

Sign-up, `shares replace` and `recover` were killed on real processes at their successive syncs, renames and unlinks, and at a
sample of their writes, by `strace`. Each was then repeated, or its home was given up. Shares that worked were always left, and
so was the history. A sign-up and a replacement that 0.2.0 had failed to print were finished after an upgrade. These faults were found and fixed:

| Fault | Test |
|---|---|
| Shares that had been printed for one quorum and thrown away came into force with a later replacement for another. A change of quorum now draws a new set. | `a_repeated_replacement_prints_the_same_shares_only_for_the_same_quorum` |
| A replacement that 0.2.0 had made and not printed could not be finished. | Checked with the released program only. |
| A sign-up that was killed after its kit could not be repeated as it was, since the kit existed. A kill just before that would leave the shares in a hidden draft, which the repeat now deletes. | `a_sign_up_that_stopped_after_its_kit_ends_when_it_is_repeated_and_leaves_no_draft` |
| `recover` with shares whose replacement had been refused blamed the network, because their key is claimed before it is admitted. | `shares_whose_replacement_the_cluster_refused_are_called_unknown` |
| A repeat with another quorum, after the first attempt's shares had come into force, printed a new split of the same secret and exited 0. The first set went on working, so one share could open an account that was said to need three. Such a repeat is now refused, and names the quorum that finishes it. | `shares_that_are_in_force_are_not_printed_again_for_another_quorum` |
