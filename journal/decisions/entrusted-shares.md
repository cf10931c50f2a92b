# Leaving a share with a friend

The obvious way is to send the share as a message, marked so that it is not displayed. The friend's
devices, present and future, then have it for nothing.

But history is readable by every device of *both* accounts. Someone who entrusts two of three shares
would have put the recovery key on each of their own devices, and the protocol's last defence is that
a thief with a device can't touch that key.

So the share is sealed to the friend's current epoch key, and the sealed bytes travel in the message.
The sender keeps nothing that opens it. The friend's later devices reach that epoch through the
ordinary links. The command also refuses input that holds more than one share, or a share that
recovers the account by itself, or one's own name as the keeper.

It does not stop a thief with the friend's device from reading the one share.

## Who has which, and whether it still works

At first nothing stopped two shares going to one friend in two commands, and a friend was shown a replaced
share as good. The owner can't open what was sent, so the message now states in the clear, to the two
accounts, the share's number and the public name of its recovery key.

The first idea was a second message to each keeper after a replacement. It can be lost in a crash, is not
sent by a library user, and needs a queue. Comparing the stated key with the owner's journal needs nothing to
be sent, and is right whichever device made the replacement. Shares from 0.2 state no key: they are good if
the owner has never replaced any, and otherwise unknown.

**That was not enough.** The friend was still told "in force" in 9 of 12 tries. A replacement leaves the account
unsettled, contacts are given facts only up to the last settled one, and the rotation that settles it waits up
to 150 ms, by when the command had ended. So until the owner next ran a command, contacts also kept sealing to a
key that the old shares could open. A replacement now waits for that rotation. The first test missed this,
because it asked the owner before it asked the friend.

## New shares wait for the user

The page told the device to erase new shares as soon as it had drawn them. After a replacement, one press of
Esc left an account that no one could ever recover.

Erasing them later is enough for a sign-up. For a replacement it is not, since the device may be lost while it
holds the only copy. So the new shares are made first and put in force last, which needs the old key at the
end, perhaps after a restart.

| Way to have the old key at the end | Verdict |
|---|---|
| Keep it in the vault | A thief with the device would have the key that is meant to beat him. |
| Sign the change at once, and submit it later | A thief could submit it, and he has the new shares too. It also goes stale if the account changes. |
| Keep it in the tab's memory, and ask again after a reload | Chosen. What is stored is worth nothing until the user confirms. |

Someone who copied the vault in between does get the new key when the user confirms. That window existed
before, and was shorter.
