# A link to an account with over 10,000 conversations showed old messages as new

## How it showed
A model review found it in the manual, which admitted it. It needed no fault. In the simulator, a device that was linked to an account with 10,500 conversations showed 4,630 old messages as new.

## The cause
The note of a link lists where each conversation ends, and holds 256 KiB. The shortest conversations were left out until the rest fit, and the rest were then listed twice, so over 4,000 had no end of history.

## The fix
Heads that do not fit go into the notes of rotations, 7,482 in each. The approver writes those first, and the link's note names them. The new device has every fact and its secrets before it joins, so it needs no further call.

| Other way | Why not |
|---|---|
| A larger note | It only moves the limit, since a fact must fit in a frame. |
| The store's times for the conversations that are left out | A clock that is set back would hide new messages. |
| The approver's `Moved` cursor | It shows which conversations have not grown since, but not where the others ended. |

These were weighed on paper. If a restore loses a part and no device can give its secrets back, its conversations have no history, and all first heads are 0. So nothing is hidden, and order holds.

## The tests
`a_link_tells_where_history_ends_in_more_conversations_than_a_note_has_room_for`, in the simulator, failed before the fix.
`a_link_tells_where_history_ends_in_twenty_thousand_conversations` checks the sizes with the longest numbers, and `without_one_of_its_parts_a_note_has_no_first_heads` a lost part.

## What it cost
Such a link adds a rotation for each part, and about 26 bytes to the account's journal for each conversation. An approval that is given up leaves its parts behind. The note's format changed after its details, where 0.2.0 wrote nothing.
