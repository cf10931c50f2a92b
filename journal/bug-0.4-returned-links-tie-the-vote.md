# Abandoned links that came back after a restore tie the vote

**Found by** a model that checked [the fix for abandoned links](bug-0.4-abandoned-link.md). It is open.

**How it showed.** A restore lost two abandoned links, and a device gave them back. The owner's two devices then could not outvote a thief's one.

**Cause.** The store notes that a member has never connected only if its link is new.

**Fix.** Noting returned links too mends this case, but would discount an owner's real sleeping devices after a restore. So we did not keep that.

**Test.** `known_issue_two_abandoned_links_that_were_given_back_do_not_tie_the_vote`.
