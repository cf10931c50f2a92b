# What counts as read

A mark was one place, and so was the account's own last message. That gave four wrong answers.

- A send from the command line marked messages that no device had shown.
- A mark covered a message that was held back. Where it stopped short instead, messages that had been seen stayed unread.
- A mark that was made in an outage was lost.
- With over 1,000 unread messages, the "first" was the thousandth from the end.

## A send

| Option | Outcome |
|---|---|
| After a send, save a setting that lists what it passed | The device may not have fetched those messages yet, a crash in between leaves the fault, and a bot in a busy group writes twice for each send. |
| Put the place that was seen in the id | That leaves 16 random bits, and a keyed send's id is fixed. |
| Put it in the message | Other members would learn what the user has read, and a repeat under a key would no longer have the same bytes. |
| A message marks nothing, and the command saves a mark for what its home has printed | Chosen. Any failure leaves a message unread, which is the safe side. |

`sync` and `watch` already keep their place in the inbox, so they pay nothing. `history` notes how far it has printed. A send writes a second, small message only if something new has been printed of that chat, and only if that shard answers within 0.5 s.
It looks at the chat's last 256 messages, and takes what came before them for printed if the first of them was.

Chats that were answered under an older release must not turn unread. New ids set the bit after their time, as the page's always did, so an id with a time and without that bit still counts as a mark.
A keyed send's id is a hash, so old ones can't be told from new ones, and neither counts.

## A message that is held

Each device's messages are shown in order. So what has been shown is one place for most devices, and an earlier one for those that are held. A mark says just that, and two marks join by taking the later place for each device.
That is the same in any order, and a member who is held for good keeps only their own messages unread. A list of single places would grow without bound, and could not name a message that has not come.
Beyond eight held devices, the whole mark moves back.

## An outage

A mark goes into the vault first, and counts on that device at once. The page's process, or any later sync, saves it. `read` exits 4 until then.

## After a thief

A device saves no mark for what another has marked, so undoing a thief's mark also undid what the owner had read afterwards. Saving such marks anyway would double the writes of everyone who reads on two devices.
Instead the cache notes what was in sight, and the device marks that once a theft has taken marks away. What a send would have marked is marked by the next send.

## The tests

They are `a_send_from_the_command_line_marks_only_what_its_home_has_printed`, `a_read_mark_leaves_out_only_the_messages_that_wait_and_an_old_answer_still_marks`, `a_read_mark_stops_short_of_a_message_behind_a_gap`,
`a_mark_that_is_made_in_an_outage_counts_at_once_and_is_saved_later` and `a_long_backlog_is_read_from_its_first_message_and_in_parts`.
