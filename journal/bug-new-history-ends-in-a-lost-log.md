# A new device goes by an end of history that the store has lost

## How it showed

The device that completes a link notes where each conversation stands, and the new device takes all up to there for history. Writing a
test for [the corner that rests on a clock](log-hashes.md#history-that-a-device-never-saw) found three forms that need no wrong clock. In each, the store
loses those places before the new device has looked at the conversation.

| Form | What happened |
|---|---|
| The history is long, and a page of key records comes before the heads. | The device waited for places that no longer exist, and never became current. A restore is enough. |
| After a rollback, the log grows past its old end. | The new messages in the old places were filed as history, and never announced. |
| A rollback loses the whole conversation, and it begins again later. | The same |

## The cause

The note named places, and not what was in them. The device noticed a loss only if the first thing that it ever saw of the log was a head below the noted place.

## The fix

The note now has the running hash at each of its heads, and the new device takes that as its first checkpoint. So the ordinary check for a
fork covers all three forms. For a head with no hash, the device compares every head that it is told, until it has seen the log reach the noted place.

## The tests

`a_new_device_that_reads_before_it_hears_that_its_history_is_lost_becomes_current` and `messages_in_the_places_of_history_that_a_new_device_never_saw_are_news`,
in the simulator. Both failed before the fix.

## What it cost

9 bytes in a link's note for each head. Notes from 0.2.0 are read as before. After such a rollback, the device shows what is left of that conversation as new.

## What is left

A head has no hash if its conversation is muted, if its shard was down during the link, or if the note has no room for it, which takes many thousands of conversations. The last two forms remain for those.
