# An unblock that a restore had lost hid later messages from `sync`

A model that checked a record of calls against the promises showed it on real processes.

## How it showed
A restore revived a block. A laptop passed over a new message in a shared group, and did not print it when the unblock was given back.

## The cause
Only the messages of muted conversations were set aside.

## The fix
Every hidden message is set aside, and one that was saved after the block's end is printed. If only the account's shard has told of that end, there is no date, and all are printed.

The end's date was at first that of the latest setting about the account, so adding it as a contact hid the message again. It is now that of the first setting after the block, which is also given back after a restore (`a_later_setting_does_not_move_the_end_of_a_block`).

`a_message_that_was_saved_after_an_unblock_is_printed_although_it_came_first` shows it.

**Cost.** An unblock reads the inbox from the first hidden message on, and a caller's position has one more number for each blocked account that has written.
