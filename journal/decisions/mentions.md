# Mentions

A muted group hid the one message that was meant for you. Nodes apply mutes for sleeping phones, and must not learn who is mentioned.

## What a mention is

It is `@name` in the text. A list of accounts beside the text would need a new format, and a bot could not write one with `send`. Names never change, so the text is enough.
The sender's client looks for one, so every interface sets the same hint. The reader looks again for its own name, and trusts no hint.

## Getting through a mute

| Option | What nodes learn | Cost | |
|---|---|---|---|
| Wake no one | Nothing | A sleeping phone misses every mention. | As before |
| Name the accounts | Who is mentioned | One wake-up | Ruled out |
| Wake for every message, and mute on the device | Not even the mutes | A browser must show a notification for each. | No mute at all |
| Say that there is a mention, and carry the entry | That one bit | Every sleeping member is woken for each mention. | Chosen |
| Add keyed tags of a fixed size | The same | As many wake-ups, and a new stored field. Long messages could be judged too. | Not built |

With one reader the bit would name that reader, so it is not set in a chat of two. A mention there gets through only to a device that is awake.

Such a wake-up can't share the gap of the others. It would take the place of an ordinary message and then be dropped by the device, and a mention of you would wait up to 15 minutes
behind mentions of others, and then come without its entry. So each has its own: eight in a row, and then one every two minutes. Eight more wait, and the oldest of those
loses its entry when it must stand for others. These numbers are guesses, with no real traffic behind them.

A browser with previews off had left its service worker no keys, so it could not have told whom a message mentions. It now leaves those of muted groups, sealed for that purpose, and shows no names or text.

## A mention that an edit adds

The list looked only at unread messages, and an edit leaves its message at a place that may be read. Looking at every edited message would walk all history for each listing.
So the index notes such an edit on the page of the edit's own place, which the walk over unread places passes anyway. It is read once its message has been in sight.
Only a message's first mention counts, or each mended typo would mark it again. That note also keeps a chat out of the archive when a later edit removes the mention.

## What went wrong

The test on real processes failed once in 22 runs, with a doubt where it expected a mention, and a loop showed an extra wake-up with no entry. The relay kept an entry for only one sweep, so whatever it told
a shard's new leader again came without one. That costs an ordinary message only its preview. Mentions now keep theirs. The test also lets a wake-up repeat, as the design always did.

## What is left

- A device can't judge a message of over about 1,600 bytes, one under a newer key, one by an author beyond the first 500, one in a group that was muted elsewhere while it slept, or any while it has a passphrase. It then says that there may be a mention.
- A member's changed client can set the bit on every message, which is no worse than mentioning everyone. A block ends that.
- The chat list looks for a mention only in the latest 1,000 unread messages.
