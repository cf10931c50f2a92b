# A removed device could delete messages for a returning member

The model that built [the passing on of edits](../decisions/missed-edits.md) listed it.

## How it showed
A member passed on a deletion that a stolen device had signed after its removal. Someone who had been out of the group then lost that account's message.

## The cause
Deletions were spared the proof that an entry leads to its device's chain end, so that an unfinished removal would leave no deleted text in sight.

## The fix
The exception is gone. An entry that lacks its proof is already judged again when the chain end comes.

`the_edit_or_deletion_of_a_device_that_has_been_removed_since_counts_if_it_leads_to_its_cut` shows it.

**Cost.** While a removal is unfinished, a returned member goes on seeing a text which it had already, and which that device deleted.
