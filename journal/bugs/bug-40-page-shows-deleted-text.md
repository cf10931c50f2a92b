# Bug 40, in the page: text that was edited away or deleted stayed on the screen

## How it showed

Press Reply or Edit on a message, and delete it on another device. Its text stayed in the reply bar and in the edit box.
So did a notification of it, while the chat had other unread messages.

## The cause

The first version of 0.3.0 kept only a message's place in a draft, but the page read the drafts again only when the vault
changed, which a deletion does not do. And a draft of an edit began as a copy of the message's text.

## The fix

- While a draft or an unsent message quotes anything, the page reads them again with each change of the chats.
- An edit that is still the message's own text is stored without it, so it follows later edits.
- An edit of a deleted message is dropped. What the user had typed goes too. It is mostly the deleted text, and it could
  never be saved.
- A notification is closed when its message is no longer the chat's last, or its text has changed.

An edit that the user has begun to change is the user's own text, and stays if another device edits the message.

## The tests

In `crates/ui/tests/chat.test.js`: "text that is edited away or deleted elsewhere leaves the reply bar and the edit box",
and the end of "a message elsewhere is notified, …". Both failed before the fix.

## What it cost

The stored form of a draft's edit changed, which no release has written. While a quote is on the screen, each change of
the chats costs two more local reads.

## Attempts to break it

Its tests passed in 22 runs, 12 of them starved of CPU, and with the page's requests delayed at random. No other steps
were tried.
