# The page lost shares, unsent texts and drafts

**How it showed.** A reload on "Save your recovery shares" lost them for good. After a replacement, that left an account which
could never be recovered. A reload during an outage dropped refused texts and drafts without a word. A replacement also changed 3 of 5 shares to 2 of 3,
one friend could be given a quorum, and a friend was shown a replaced share as good.

**Cause.** The page held all of these in its own memory, and told the device that the shares had been shown as soon as it drew them. Nothing recorded the
quorum, or which share a friend had.

**Fix.** The home keeps new shares until the user confirms them, and the old ones work until then. It keeps drafts and
[unsent messages](../decisions/unsent-messages.md) in its vault too. The quorum is noted beside the recovery key, and an
[entrusted share](../decisions/entrusted-shares.md) names its number and key. [Bug 10](bug-10-shares-lost-before-shown.md) is the same fault on the command line.

**Tests.** In the browser: "a sign-up's shares are shown until they are saved, though the page missed its answer", "old shares work until the new ones
are confirmed, and a friend hears of it" and "unsent texts and drafts outlast a reload and a kill, and go once, in order". On real processes:
`a_replacement_keeps_the_quorum_unless_another_is_asked_for` and `a_friend_gets_one_share_of_a_set_and_both_hear_when_it_is_replaced`.

**Cost.** Shares stay in the vault until they are confirmed, where a thief with the unlocked device finds them.
