# An edit under a block let a send mark hidden messages as read

**Found by** a model that checked clients' records. It was never released.

**How it showed.** Ada blocked Bo, who wrote twice in a shared group and then edited an older message. After the unblock, her next send marked both as read, and Bo got a receipt. No command had printed them.

**Cause.** A home forgot a device's hidden messages once it had printed the last of them. That held until [an unblock began to print only the edits](bug-0.4-blocks-deadlines-and-keys.md) in a group.

**Fix.** It forgets only the unbroken run that it has printed at their end. That also covers deletions, late messages, and what an earlier block has hidden.

**Test.** `an_edit_that_an_unblock_prints_leaves_earlier_messages_hidden`.

**Cost.** None.
