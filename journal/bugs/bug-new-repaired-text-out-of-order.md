# A repaired message was printed again, after its sender's later ones

## How it showed
A model review found it. A message whose key is spoiled shows as `unreadable` after 10 s, and its sender's later messages follow. [Once the key was repaired](bug-29-lines-that-were-never-written.md),
it was printed as a message a second time. That broke both halves of P8, and a bot would take it for the sender's latest word.

## The cause
The inbox had one kind of entry, so the late text looked like a new message.

## The fix
The inbox marks that entry as a repair, and `sync` and `watch` print a `repaired` event, as they do for an edit. The message itself is shown once, in its place.

The text can't be made to come before the later messages. No one who has the key may ever connect again, and P4 demands the later messages within 30 s. Holding them would also let a hostile member silence an honest one.
So the text comes late or never, and all that can be mended is that it passed for a message.

## The test
`a_repaired_text_is_marked_and_its_message_keeps_its_place_in_its_senders_order` in `crates/sim/tests/cluster/edges.rs` replaces the test that was expected to fail, which asked for the text itself to come first.

## What it cost
A new event. A program that wants such texts must read it. Version 0.2.0 never printed them.
