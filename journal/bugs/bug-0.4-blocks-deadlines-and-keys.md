# Five faults of the command line

**Found by** a model that checked clients' records.

| How it showed | Cause | Fix |
|---|---|---|
| A text that was deleted during a block stood for good in a bot that had printed it. | An unblocking printed nothing of a shared group. | It prints the edits and deletions. |
| A send during a block marked the hidden messages as read, and their author later got a receipt. | A mark stopped before hidden messages only once the block had ended. | It always does. |
| A suspended, barred or removed device with no cache exited 3 for a key that it had saved. | A failed look-up of the chat became the command's error. | A keyed send is then unconfirmed, with a warning that names the cause. Its id can't be known without the chat, so it has [no line](bug-0.4-keyed-send-has-a-random-id.md). |
| In an outage, `block`, `mute` and their like took up to 2.5 times their timeout. | Each step had a whole timeout. | Our first fix was undone, and [the second](bug-0.4-slow-line-mutes-the-wrong-group.md#the-second-fix) asks the needed shards during the sync. |
| `export` could leave a member's name empty. | It did not wait for names, as `chats` does. | It does. |

**Tests.** `a_block_neither_hides_a_deletion_for_good_nor_lets_a_send_read_what_it_hides` and `a_key_is_unconfirmed_if_its_chat_may_not_be_looked_up`. The last fault is a race, and has only the finder's script.

**Other commands.** `privacy`, `forward` and a keyed `send --file` now count the time that a failed step has lost. The tests of the last two are `a_forward_counts_the_lost_time_of_its_sync` and `a_keyed_file_counts_the_lost_time_of_its_upload`. With `--timeout 6`, the three ended after 6.0, 5.3 and 6.6 s in an outage.

**A fault of the first fix.** A model that checked it saw edits and deletions printed for messages that the block had hidden. An unblocking now leaves those out, which the first test checks too. A reader that was stopped amid the unblocking still printed them, since it kept only the next position. It now keeps the first one too, in the home or in its `position`. The test is `a_reader_that_is_stopped_amid_an_unblock_prints_no_edit_of_a_hidden_message`.
