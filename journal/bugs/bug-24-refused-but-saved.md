# A send was called refused, and was saved

## How it showed
1. A `send` was suspended with a message in flight, and the owner and the nodes died. A `sync` printed the send as settled and
   refused, and exited. The `send` woke, repeated the message under the next owner, and it was saved.
2. `send --key` was saved, the cache was deleted, and the cluster went down. The repeat exited 3 with the same id. A home that was put
   back from a copy did the same.

The black-box check found a third, after a first version of the fix had been written. A new owner fenced a send, found it saved, and dropped its note.
The same send, resumed, then ran out of time before the device could read it back, and was refused.

Reading showed a fourth. `send --keep-trying` tried an unconfirmed send again under its id, after a `watch` might have printed that id as refused.

## The cause
Refusals that had been told were kept in one process's memory. And a keyed send was refused whenever this call's copies had not been
saved, whatever an earlier call had done.

## The fix
A refusal goes into the vault before it is handed to a reader, and a resumed send looks there, with or without a key. A row is kept until a new call asks for that id, at about 80
bytes each: any bound would be a guess at how long a process can sleep.

A send under an id that may have been used is refused only if the device can show that the id is unused. Its cache must hold its own
chain as far as the vault's mark of its latest save, and as far as the store has said that it reaches. For a caller's key, the process must also have caught up once, or begun its run at the store, since nothing
else tells an old copy of a home from the real one. Otherwise the send is unconfirmed, and is settled from the chain. This replaced the
narrower check for a send that is repeated after a kill.

Without a key, `--keep-trying` now repeats an id only while it is in doubt, and draws a new one after a refusal.

With a key the id can't change, and neither can that of a message that the page keeps. So `sync` and `watch` hold such a refusal back while the page's list has the message,
or a command holds a lock on a file in `trying/`. The next try takes the refusal back. If the command is killed or the message is discarded, it is printed.

`send_with_id` first trusted the home, and so called an id refused that a rewound home had forgotten. It now follows the rule for keys.

The black-box check no longer excuses a keyed refusal of a message that was already stored. It did demand that a new key be refused in an outage, and
failed on a process that had started after the nodes died. That process can't know. Leaving all keyed sends out of that judgement was too wide, and hid two needless doubts: a process
that had caught up called a new key unconfirmed if another send of its own was yet to be read back, or if it could not read its own cut in a group that it had left.
The record now names the process that ran the device, and a keyed send is excused only if that process had not been seen to catch up.

## Options
Trusting the home unless something shows it to be a copy would have kept "refused" for a new key during an outage. But offline nothing
can show that, and "unconfirmed" is never false. The page does trust the home, through `SendKept`: its ids are kept nowhere else, it never calls a message
refused for an outage, and otherwise all that is typed after an offline start would show as unconfirmed.

For the refusals that a later try undoes, one option was never to tell of them. But a command can be killed, and then its send must still be settled.

## Tests
`a_refusal_that_was_told_binds_every_later_owner`, `a_refusal_that_was_told_ends_a_resumed_send_under_a_key_but_not_a_new_one`,
`a_resumed_send_that_a_fence_found_saved_is_not_refused_while_it_cannot_be_read_back`,
`a_key_that_the_home_has_forgotten_is_not_refused_while_the_cluster_is_down`, and
for the other side `a_key_that_is_known_to_be_unused_is_refused_while_the_cluster_is_down`. The change to `--keep-trying` without a key has no test that fails without it.

Later came `a_key_is_not_printed_as_refused_while_a_command_keeps_trying_it`, `a_message_is_not_printed_as_refused_while_the_page_will_try_it_again`,
`an_id_that_a_rewound_home_has_forgotten_is_not_refused_while_the_cluster_is_down`, `a_later_try_takes_back_the_refusal_of_a_send_whose_conversation_was_not_found`,
`a_save_that_is_yet_to_be_read_back_puts_only_its_own_key_in_doubt` and `a_new_key_is_refused_in_an_outage_where_the_device_cannot_read_its_own_cut`.
`a_send_that_was_turned_down_is_still_refused_after_a_hand_over` used `SendWithId`, which can't be refused after a crash any more. It now makes the same demand of
both pairs of calls that a hand-over really repeats.

## What it cost
A keyed send from a process that has not reached the cluster exits 4 where it exited 3, even if its key is new. So does `send_with_id`. There is a new table in the vault, and a new folder in the home.

## What a refusal means under a key
A key is meant to be tried again. So a refusal speaks for the tries so far, and the caller's own later call may save that id. And a home can't know what
a second running copy of it has saved just before an outage. The only way to be right about that would be never to refuse a key, which P2 forbids.

## Attempts to break it
Both cases pass, and so did [the four runs for bug 25](bug-25-stalled-owner.md#attempts-to-break-it). Reading and the simulator found the two needless doubts above, and one wrong answer:
a send that was given up before its conversation was found stayed settled as refused after a later try had saved it.

Refusing more keys needed two guards, for a job whose id the store has called taken, and for a saved entry that a doubted log can't take in yet. Each has a test that fails without it:
`a_key_that_the_store_has_called_taken_is_not_refused_while_its_text_cannot_be_read` and `a_key_that_was_called_saved_is_not_refused_while_its_log_is_in_doubt`.

A second model review found [one more wrong refusal](bug-new-forgotten-key-refused-when-shut-out.md). It then stopped an owner with six sends of all kinds behind it, killed some
of the senders, killed or woke the owner, and killed the next owner within 150 ms. That was done 56 times on real processes. No send was saved twice, none that was called refused was saved,
and each unconfirmed one was settled truly. Two `settled` events were printed twice, which the manual allows after a kill.

All the while, `overdue/` and `trying/` were read about every millisecond. None of their 292 files showed a text, a key or a name, or could be read by another user, and there were never more than seven.
But a sender that was killed while it wrote [left its draft for good](bug-new-overdue-drafts-stay.md).
