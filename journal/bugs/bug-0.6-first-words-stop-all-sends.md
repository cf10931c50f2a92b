# A hundred first texts in a large group stopped all sends

**Found by** a model that tested load.

**How it showed.** Unrelated sends were refused for half a minute, while the node answered 430,000 calls for journals.

**Cause.** Each answer was encoded anew, and those calls stood in everyone's line, whose lateness refused messages.

**Fix.** [One shared answer](../decisions/shared-frames.md), and lines of their own for the reads and writes of a crowd. Later pages of a journal share fetches too.

**Cost.** A member's own calls wait with the crowd's for a second after each push from the group.

**Test.** `a_crowd_shares_one_copy_of_a_journal_and_no_fetch_of_a_later_page_that_began_too_early`, which was not run without the fix. The order of reads depends on time, so only the script that found the bug shows it.
