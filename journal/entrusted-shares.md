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

It does not stop someone from giving two shares to one friend in two commands, or a thief with the
friend's device from reading the one share.
