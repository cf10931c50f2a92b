# A repeated decline was done although the change had been made

An independent model tester found it by reading, and a test confirmed it.

## How it showed
A `proposal decline` went unanswered. The same change was proposed again on later heads, and made. Repeating the decline then said `done`.

## The cause
The repeat looked for a fact with the declined proposal's id, and the second proposal had another.

## The fix
The device keeps the change that it turns down, and the repeat is refused if a later fact makes that change, or removes any of its targets.
`a_repeated_decline_is_not_done_if_another_proposal_has_made_the_same_change` shows it. It has no cost.
