# Send order broke once a device had written in 1,024 conversations

## How it showed
A device sent a reader four messages in four groups, wrote in 1,040 groups without that reader, and sent four more. The reader's `sync` showed the later four first.

## The cause
Version 0.2.0 kept the place of a device's latest message for at most 1,024 conversations, and for 64,000 readers in all. It dropped the oldest, so later messages had no hint to them.

## The fix
The redesigned client had already removed both caps when this was looked into. `LastSent` keeps a row in the vault for every conversation and set of readers. If an entry has no room
for all its hints, the last one stands for every earlier message.

## The test
`order_holds_however_many_conversations_a_sender_has_written_in_since`, in the simulator.

## What it cost
A process loads all those rows at its first send, so that grows with the number of conversations that the device has written in.

## Attempts to break it
The case passes on real processes, once the other member has made the sender a contact: a stranger may now add someone to only 100 groups.

In the simulator, a device wrote to a reader, then in 1,100 other groups at once, and then to the reader elsewhere. Before that last message it was stopped, or killed, or lost its cache, or was put back
from a copy. The reader was given the first message late, and showed the two in order each time.
