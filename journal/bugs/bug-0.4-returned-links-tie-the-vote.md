# Abandoned links that came back after a restore tied the vote

**Found by** a model that checked [the fix for abandoned links](bug-0.4-abandoned-link.md).

**How it showed.** A restore lost two abandoned links, and a device gave them back. The owner's two devices then could not outvote a thief's one, however long they waited.

**Cause.** The store noted that a member has never connected only if its link was new.

**What we tried.** Noting returned links just like new ones mends this case. But a restore loses sign-ins too, so it would discount an owner's real sleeping devices, and two stolen devices of five could put out the one that had barred them. The store sees the same in both runs.

**Fix.** It notes when such a link came back. The device counts for three days from then, or from a later restore, which is the time that any device has to answer. If it has not signed in by then, it counts only once it votes.

**Tests.** `two_abandoned_links_that_were_given_back_tie_the_vote_for_only_three_days`. The `limit_` test after it shows the tie in those days, in which no one is removed.

**Cost.** Each device whose link was lost takes one more command when it signs in.
