# One key in two chats gave two messages one id

## How it showed
A device sent to two groups with `--key monday`. A bot that forwarded each message under its `id`, as the manual advised, dropped the second. When both
sends were unconfirmed, `unsettled` listed one.

## The cause
The id was derived from the key and the device alone. The store could also see that two messages shared a key.

## The fix
The id now depends on the conversation too. A send's line and its `settled` event have `chat`. The manual and the example bots build a key from the
incoming message's device as well as its id, since a sender can copy another's id.

A key that 0.2.0 used must still be saved at most once, and the store recognises a repeat only by its id. So a device first looks for the former id in
its own chain, and uses it if it is there. With a whole cache that is a local look-up. While the cache is being rebuilt, the device reads its chain backwards first.

Keeping the former ids on devices that 0.2.0 made would have been simpler, but would have left them the bug for good.

## Tests
`one_key_gives_each_conversation_its_own_id` and `a_key_that_version_0_2_has_used_is_still_saved_only_once`.

## What it cost
A keyed send on a device that is rebuilding its cache waits for that search. Messages that 0.2.0 saved keep the ids that they have.

## Attempts to break it
Homes of version 0.2.0 used keys for an old message, for `--lines`, for a recent message and for one that was left unconfirmed, either saved or not. The homes and the cluster were then upgraded.
The keys were repeated as they were, without the cache, with the cluster down, with both, and from nine commands at once. Each text was saved once, the old and the recent one answered with their former ids,
and no repeat was refused. Another text under an old key was refused, and the same key worked in another chat.

The case passes if a message is sent before the nodes freeze. Without that, its two sends are no longer both unconfirmed, and it is not judged.
