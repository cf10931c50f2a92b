# A removed device waited out its timeout before it said so

## How it showed
An independent model tester found it, on real processes, with no fault. A device that learned of its removal during `send @name` took its whole `--timeout`, and then exited 3. That happened in 4 of 8 runs, and in 8 of 8 with version 0.2.0. The answer was right.

## The cause
The command waited for a name that the device had never looked up. A removed device looks nothing up, and the command was tried again only at the end of the lookup or at its deadline.

## The fix
One condition now decides both whether such a command may begin to wait, and whether it may go on waiting. So it also ends when the device hears that it is barred, or that its account is lost.

## The test
`a_send_to_a_new_name_ends_as_soon_as_its_device_hears_of_its_removal`, in the simulator, failed before the fix.

## What it cost
A command that waits for a name when a bar begins no longer outlasts a bar that ends within its timeout. One that began a moment later was already refused at once.
