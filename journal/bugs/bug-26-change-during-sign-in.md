# Bug 26: a device that is signing in misses a change to its own account

## How it showed

A tablet reconnected while its node was frozen, and the phone removed a laptop. The tablet went on listing the laptop,
and said that it was current, until something else made it ask.

## The cause

A device asks for facts if `Welcome` counts more than it holds, and relies on notices from then on. The node dropped
the notice in three ways.

| Form | What happened |
|---|---|
| A | The node lost track of a shard, and sent `Resync` only to sessions that had already called `Moved`. |
| B | A change was pushed while the sign-in awaited its answer. The session had no role yet, so it was not told, and the answer was older than the change. |
| C | After a gap, the device fetched facts but no proposals. |

C was already mended: the node checks a session's role after a gap, and sends a notice if proposals wait. But it sent
none if a replica that might be behind had answered that check. Reading showed a fourth form too. A gap that fell while
a sign-in or a check of the role was open was forgotten, and the older answer was trusted for good.

## The fix

- `Resync` goes to every holder whose sign-in has been answered, barred ones included.
- A change that is pushed during a sign-in is announced right after `Welcome`.
- A gap during a sign-in or a check makes that answer lapse, and the session is told to resync once it has it.
- A check that was not current always leads to a notice.

Asking for proposals on every `Resync` would have been simpler. It costs every device two more calls just when its node
is overloaded.

## The tests

`signing_in.rs` among the simulator's account tests has one for each of A, B and C. Those for A and B fail without the
fix. The one for A first passed without it, because the tablet now leaves a node that is shunned, and signs in again
elsewhere. It now withholds that notice, and asserts that the tablet has stayed. The stale check has no test of its own.

`a_gap_that_overtakes_the_answer_to_a_sign_in_is_not_forgotten` shows the fourth form. The old leader's answer lags while the tablet's node misses a change under the new leader, and hears of the
gap. If the node does not note that gap for the open sign-in, the tablet stays behind and says that it is current. A gap during a check of the role sets the same mark, and has no test of its own.

## What it cost

One more notice, and the calls that follow it, for a device whose sign-in meets a change or a gap. No format changed.

## Attempts to break it

The sign-in and the check of a role were read for a push or a gap at each step, and nothing was found. No new script was written. The stories of the mode `aftermath` change the account while devices
sign in and nodes freeze, and each claim to be current held in them.

`a_change_that_its_node_missed_during_the_sign_in_reaches_the_device` was written later. It cuts the node off 0 to 7 ms after the sign-in is sent, for 30 ms to 3 s, while the account changes. All 1,152 runs, on 48 seeds,
ended with the change on the device. It also passes without the fix for the fourth form, because cutting the link loses the old answer too. The answer and the gap must come from different nodes.
