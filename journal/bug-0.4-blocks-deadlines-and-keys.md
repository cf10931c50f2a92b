# Five faults of the command line

**Found by** a model that checked clients' records.

| How it showed | Cause | Fix |
|---|---|---|
| A text that was deleted during a block stood for good in a bot that had printed it. | An unblocking printed nothing of a shared group. | It prints the edits and deletions. |
| A send during a block marked the hidden messages as read, and their author later got a receipt. | A mark stopped before hidden messages only once the block had ended. | It always does. |
| A suspended, barred or removed device with no cache exited 3 for a key that it had saved. | A failed look-up of the chat became the command's error. | A keyed send is then unconfirmed, with a warning that names the cause. Its id can't be known without the chat, so it has [no line](bug-0.4-keyed-send-has-a-random-id.md). |
| In an outage, `block`, `mute` and their like took up to 2.5 times their timeout. | Each step had a whole timeout. | Open. Our fix [was undone](bug-0.4-slow-line-mutes-the-wrong-group.md). |
| `export` could leave a member's name empty. | It did not wait for names, as `chats` does. | It does. |

**Tests.** `a_block_neither_hides_a_deletion_for_good_nor_lets_a_send_read_what_it_hides` and `a_key_is_unconfirmed_if_its_chat_may_not_be_looked_up`. The last fault is a race, and has only the finder's script.

**Still open.** The settings, `privacy`, `forward` and `send --file` can still pass their timeout.

**A fault of the first fix.** A model that checked it saw edits and deletions printed for messages that the block had hidden. An unblocking now leaves those out, which the first test checks too. A reader that is stopped amid the unblocking may still print them, since it keeps only a position.
