# A backlog showed answers before their questions

**Found by** models that tested devices and kept a record, with `answer_is_shown_before_its_question`, `returned_member_sees_answers_before_questions` and `twice_replaced_devices_shuffle_a_backlog`.

**Cause.** A message gave up its turn at once for a gap, and while its group's members were still being verified. A removed device's chain end counted only once its own messages had been shown, and those waited behind the device that it ended.

**Fix.** Each wait keeps its turn until the store has answered without what it needs, within the earlier limits of time. A chain end counts as soon as its author's chain is proved. A true gap now holds a backlog up for one round trip.

**Test.** Four in `turns.rs`, one of them random over joinings, returns and replaced devices. They were written with the fix, and the scripts showed the failure.
