# A withheld key record made a device pass over messages

## How it showed
Seeds 4200583 and 4200854 of the simulator's mode `liar`, two of 2,000, broke P8 within a conversation. Recent changes to the client were the first guess,
and that was wrong: the second seed fails at `2c50d99` too, and the lines that pass over the message are in 0.3.0.

## The cause
An account sees no key records from before it joins or returns to a group, so its roster may jump to the first record that comes. The store spoiled the true first record
of the stay, and the roster jumped to a later one. By that roster, the account had no seat in the generation between. So each message of that generation used up its place
in its sender's chain, and showed nothing. The device showed the later ones, and said that it was current.

A false fork then had the log read again, and the missing messages came late. Without that they would never have come, which the mode does not check while the store lies.

## The fix
A message from within the account's stay now waits if the roster has skipped its generation. It holds back only its own sender. The device asks for the records before it.
The roster only moves forward, so the log is read again once the skipped record has come.

Two other ways were weighed, and not built:

- Refuse to jump to a record that links to an earlier key. Not every record has a link, and a member could stall a newcomer with a false one.
- Read again as soon as such a message comes. A store that goes on withholding would keep the device in a loop.

## The test
`a_message_waits_for_a_withheld_key_record_with_which_its_readers_stay_began`, in `crates/sim/tests/chats/keys.rs`, covers a first joining and a return.
Without the fix, only the second of two messages is ever shown. Both seeds now pass, and their traces first differ where the message is held.

## A store that misplaces the message
Where a stay begins, and where a sender's previous entry lies, are the store's word. So it could leave a sender's first messages out, and say that the next one followed an entry from before the joining.

| Option | Outcome |
|---|---|
| The record that adds someone says so | Not built. It does not say where each chain stood, and a member could stall a newcomer by leaving that out. |
| The store shows the entry before each chain's start | Not built. It costs a call for each sender, and gives a joiner entries from before its time. |
| Each message names the generation of its sender's last | Not built. A joiner can't tell whether a generation whose record is withheld was its own. |
| Each message says that its sender's last had the same key, or else names a fact from before that one | Chosen. A fact can't be listed before its parents, and a false claim holds back only its author. |

The usual case takes the place of the envelope's first byte, and costs nothing. A sender's first message under each key is 33 bytes longer. A message whose generation has no record, and which the store places before the stay,
no longer uses up its number. If the chain began at a key record, the gap lies behind it, so the log is read again after about ten seconds of asking.

Our first version filed the late message as history in that case, since a rewind takes all that a chain has skipped for overtaken. A chain that has shown no message has overtaken nothing.

The test is `a_message_cannot_be_passed_off_as_one_from_before_its_reader_joined`.

A second model read `Sender::sequel` for a claim that is too late, and found none. A draft is used again only after the same hash, and so after the same messages.

## A rebuilt sender, and a reader with no key
A rebuilt device sends before it has read its own last message, and so said nothing of it. It remembers that message's place, though, and already asks the store about it. If the store still has it, the place gives the key or the fact.
Waiting for the backlog would have held up the send. The test is `a_rebuilt_sender_says_when_its_last_message_was_although_it_has_not_read_that`.

A reader with no key shows a placeholder, and can't see what the message says. It now keeps such a first message, and checks it when the key comes. If the store has lied, the log is read again and the placeholder stays shut until the gap is filled.
The test is `a_message_that_was_passed_off_behind_a_placeholder_is_found_once_that_opens`.

## What is left
A message that 0.2.0 or 0.3.0 signed says nothing of the one before but its hash, and one that never opens says no more. Take two runs: that earlier message was sent just before the joining, or just after it and is withheld.
The joiner gets the same in both, but for that hash. The hash is taken over the whole entry, so only the whole entry can tell the runs apart, and an honest store would have to hand it over in the first run. A joiner is
[shown no earlier entry](../../docs/conversations.md), and a key record among them would name past members. So this is closed only by giving that rule up, for every old group, which we did not build.
The test is `limit_a_message_from_before_0_4_0_shows_a_joiner_that_another_was_withheld`. A store can also tell a rebuilt sender that its last message is lost, which looks like a rollback.
