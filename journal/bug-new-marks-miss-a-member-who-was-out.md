# A member who left and came back keeps texts that were deleted or edited meanwhile

## How it showed
An independent model tester found it with no fault. Bob wrote two messages in a group, and Alice left. He deleted one, edited the other, and added her again. Her `history` and `search` still had both old texts. Version 0.2.0 has it too.

## The cause
An edit or deletion is an ordinary message, and an account reads nothing between a leaving and a joining.

## What was tried
We built the tester's idea. After `group add` and after each sync, a device looked for members who had come back, and sent its account's edits and deletions from their absence again. The tester's case then passed.

But it gave a worse answer than the one that it cured. Bob edited "meet at 5" to "meet at 7" while Alice was out, and to "meet at 9" once she was back. His next sync repeated the first edit, the latest edit won, and all three members read "meet at 7".
Repeating only the newest edit would narrow that to a race with the author's other devices, and would not close it. That needs an edit which carries its first place, and so a new format. The attempt was taken out.

## What is left
The bug is open in every form.

- **Edits** need that new format.
- **Deletions** are final, so repeating them is safe from that race, and it worked. It was left out all the same, as too large a change to make unchecked: every sync would read each group's changes of members, and could wait for a write.
- **If the author never connects again,** no fix keeps the promises. Only the author's account may make such a change, so no other member's word can stand for it. The author's own entry is under a key of the absence, which also opens messages that she must not read.

She could read the old text before she left, so no one learns anything new from it. The tests are `known_issue_a_deletion_reaches_a_member_who_was_out_of_the_group_for_a_time` and
`known_issue_an_edit_reaches_a_member_who_was_out_of_the_group_for_a_time`. The attempt made both of their assertions hold.
