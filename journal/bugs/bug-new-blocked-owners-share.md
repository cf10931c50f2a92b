# A keeper's new device lacked the share of someone he had blocked

An independent model tester found it, on real processes.

## How it showed
Bo kept Cy's share, and blocked Cy. On a linked or recovered device, `shares reveal cy` said that he kept none, and `shares held` left it out.

## The cause
A share is a message in the one-to-one conversation. The block had muted that, so a new device never fetched it.

## The fix
A new device knows where each muted conversation ended when it began. `shares reveal` now has the owner's conversation read up to there, and `shares held` does so for every blocked account. The conversation stays muted, and what is fetched is history.

`a_new_device_can_ask_for_the_history_of_a_muted_conversation` shows the device's part, and another test covers a restore. The commands' part was checked with the tester's case.

**Cost.** The first `shares held` on a device downloads what blocked accounts had written to it one to one.
