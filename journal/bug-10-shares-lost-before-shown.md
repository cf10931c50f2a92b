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
- **A device that is out hands out no shares,** by any command.
- The kit is written, and it and its folder are synced, before anything else. A failure exits 1. Standard output is
  synced if it is a file.

| Option for the replacement | Verdict |
|---|---|
| Keep the new shares in the vault until the end | After a kill, shares in force stay on a device that may be stolen. |
| Draw a new set at each attempt | After a lost answer, the user holds several sets, and can't tell which works. |
| Derive them from the old secret and a salt | Chosen. The salt is worth nothing without the old shares. |
| Print a second line with the status | It breaks scripts that read one JSON value. |

My first idea for the sign-up was to give it up on any denial. But a repeat with a mistyped invitation is denied
although the account exists, which would have erased the shares again.

## Tests

In the simulator: `nothing_that_follows_an_unanswered_sign_up_erases_its_shares`,
`an_unfinished_sign_up_is_named_and_outlasts_a_wrong_invitation`, `two_sign_ups_at_once_make_one_account_and_give_its_shares`
and `a_removed_device_hands_out_no_shares`. On real processes:
`old_shares_work_until_the_new_ones_are_printed_and_in_the_kit` and
`a_sign_up_whose_kit_was_not_written_fails_and_keeps_the_shares`. The syncs were checked with `strace` and a modelled
power cut, and have no test in the project.

## Cost

Printed shares are no longer proof that they work: the exit code is. The line of `shares replace` has no `status`.
A refused sign-up takes one more call.

## Left

The library's one-step `replace_shares`, which 0.2.0 released, still retires the old shares before it returns. It keeps
the new ones in the vault, and a repeat returns them, but they are lost with that device. `install_shares` has no such
window, and nothing in the product uses the one-step call. No call that returns only once can show first and install
last. The test is `known_issue_the_one_step_replacement_retires_the_old_shares_before_it_returns`.
