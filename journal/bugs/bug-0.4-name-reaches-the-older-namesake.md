# A name reached the older of two namesakes

**Found by** a model that checked a record against every promise.

**How it showed.** A phone gave a second group the name `family` while the shard of its own chat was down. Then that group's shard went down, and a laptop sent to the first.

**Cause.** The renaming waited only 2 s for the note to the other devices. Where the note was saved, the app ignored it if it knew the second group under an earlier title.

**Fix.** A creation or a renaming waits for its note, or fails. The app asks the shard of any noted group that it knows only under other titles. A first message still waits only 2 s, since it makes no namesake and must not depend on another shard.

**Test.** `a_namesake_is_made_only_once_its_note_is_saved`.

**Cost.** No namesake can be made while that one shard is down.
