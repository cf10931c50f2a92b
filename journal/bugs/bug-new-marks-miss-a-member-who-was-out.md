# A member who left and came back keeps texts that were deleted or edited meanwhile

## How it showed
An independent model tester found it with no fault. Bob wrote two messages in a group, and Alice left. He deleted one, edited the other, and added her again. Her `history` and `search` still had both old texts. Version 0.2.0 has it too.

## The cause
An edit or deletion is an ordinary message, and an account reads nothing between a leaving and a joining.

## What was tried
We built the tester's idea. After `group add` and after each sync, a device looked for members who had come back, and sent its account's edits and deletions from their absence again. The tester's case then passed.

But it gave a worse answer than the one that it cured. Bob edited "meet at 5" to "meet at 7" while Alice was out, and to "meet at 9" once she was back. His next sync repeated the first edit, the latest edit won, and all three members read "meet at 7".
Repeating only the newest edit would narrow that to a race with the author's other devices, and would not close it. That needs an edit which carries its first place, and so a new format. The attempt was taken out.

## The fix
A member now [passes on the author's signed entry](../decisions/missed-edits.md), with its first place. That file has the tests, and what is left.
