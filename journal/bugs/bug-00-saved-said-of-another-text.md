# "Saved" is said of a text that the cluster does not hold

## How it showed

In 0.2.0, a send that used an earlier key with another text was called saved, and that text was dropped. A keyed send that was repeated after a
restore had lost it was called saved too. The manual admitted three more faults, which the table has.

## The causes and the fixes

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Another text under a used key | The answer came from the set of ids in the cache. | The device keeps [a digest of each of its texts](../decisions/copies-of-a-home.md#saved-under-a-key). | `another_text_under_a_used_key_is_never_called_saved` |
| A repeat after a loss | The same | It asks the store first, and saves the text again if that lacks it. | `a_key_that_is_repeated_after_a_loss_saves_its_text_again` |
| After a loss, readers file a sender's new messages as history. | A sender with an old cache or none kept its key. | It [replaces the key](../decisions/log-hashes.md#what-a-hash-cant-tell) if its vault remembers a later message. | `a_sender_that_has_forgotten_what_a_rollback_lost_is_not_taken_for_history` |
| A device that keeps no bodies shows a message twice after a restore. | It kept no ids either. | It keeps the ids. | `a_device_that_keeps_no_bodies_shows_nothing_twice_after_a_loss` |
| A lying store, a past admin and a removed device put a false roster after true history. | Departures were taken on trust at first sight. | [Every departure is proved](../decisions/first-sight-of-a-group.md#a-false-roster-after-true-history). | `a_false_roster_does_not_follow_true_history_even_at_first_sight` |

## What it cost

A repeated key takes one call, and is unconfirmed while the device is offline. The cache has a digest for each own message, and 16 bytes for each
message whose body is not kept. A cache from 0.2.0 reads a conversation again at the first repeat of an old key.
