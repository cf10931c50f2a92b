# An updated home does not announce the edits that it missed

**Found by** two models, which tested the clients and checked fixes.

**How it showed.** A member returned to a group under 0.4.0, and was then updated. In 3 of 12 random stories, `sync` never printed an edit from its absence, although `history` had it.

**Cause.** Version 0.4.0 had no `revised` event, and filed such changes as history. The second reading after the update found them held, and did nothing.

**A lead beside it.** The first commands after the update waited for [a group to be read again](bug-0.4-updated-home-keeps-a-replaced-reaction.md). In an unoptimised build, `mute` took 11 s rather than 0.3 s, and a send marked no printed message as read.

**Fix.** That reading now hands such a change out as a repair, if the message that it changes was news to this device.

**Test.** `an_edit_that_was_passed_on_under_0_4_0_is_handed_out_once_after_the_update`.

**Cost.** The first `sync` after the update can print `revised` for old changes.
