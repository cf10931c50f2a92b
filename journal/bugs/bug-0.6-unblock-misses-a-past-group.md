# An unblock never brought a past group's messages

**Found by** a model that tested devices, with no fault. Cy blocked ada, who made a group with cy, wrote there and removed cy. Another member then wrote. After the unblock, cy's device called itself current and never got ada's message, which a new device had.

**Cause.** The other member's message ended the muting for everyone, past members too. A past member's index stands still, so the group was never listed again, and the unblock found nothing left to do.

**Fix.** From version 7, an answer ends the muting only for members, whom that very entry reaches. A past member stays muted until its own unblock, which makes the group move.

**Cost.** A group keeps that account in its list of muted ones. A device that has already met the bug gets the messages when it rebuilds its cache.

**Test.** `an_unblock_brings_a_past_groups_messages_although_others_have_written_there_since`. It was written with the fix, and the finder's script was the proof of the failure.
