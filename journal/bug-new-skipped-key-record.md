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

## What is left
Messages that 0.2.0 or 0.3.0 signed say nothing of the one before, and nor does one from a rebuilt device that has yet to read its own last message. A reader that has no key for a message can't see what it says.
In those cases a joiner still has only the store's word. All of this is from reading the code.
