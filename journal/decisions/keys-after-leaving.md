# Repairing a key after someone has left

## The problem
A thief can publish an epoch that the account's other devices can't open, and a member can seal junk. The victim asks for
the key in the conversation, and any member answers. But only members can write there. If the victim had left, or everyone
else had, honest senders' saved messages stayed placeholders for good. The simulator's check allowed for it. The order of
events is not far-fetched: an account is stolen, and an admin removes it from the group for that very reason.

## Is a placeholder a wrong answer?
It shows nothing false. But P5 says that a member can decrypt, and here a key that existed on other people's devices never
reached one. That is lost data, so it was fixed. What remains can't be: if no one who has the key ever comes online, there
is nowhere to get it from. The ciphertext is kept, and opens whenever the key comes.

## Options
- **Prove that seals are good.** Needs a zero-knowledge proof about a hybrid KEM.
- **Settle all keys before leaving.** Someone who is removed is not asked, and a request can come years later, from a
  rebuilt device.
- **Let those who have left write and read repairs in the group.** Their heads would move, their chains would have holes,
  and pushes would reach non-members: three invariants of the store, for a rare case.
- **Use the two accounts' own conversation.** Chosen. No one can leave it, and delivery, catching up and rebuilding work
  there already. The store learns two kinds of entry, which it checks as it does the old two.

The answerer's rule is unchanged: only for an account in that generation's roster, and only to an epoch that passes D3. The
key's record sealed it to that account in the first place, so nothing new is given away.

The price is an empty conversation between two people who may never have talked. So a device asks two holders at a time,
and only if asking in the group is impossible or has not helped. The simulator now allows a placeholder only where every
seat of the key was spoiled.
