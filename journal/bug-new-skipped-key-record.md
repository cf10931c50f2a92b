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

## What is left
This is from reading the code, and has no test. Where a stay begins is the store's word. A store that also misplaces the joining or the message can still pass the message
off as one from before the stay, and it shows late if the log is ever read again. For a stay that began before 0.4.0, the first record alone marks the beginning, so one lie is enough.
