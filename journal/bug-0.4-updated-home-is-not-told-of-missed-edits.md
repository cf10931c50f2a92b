# An updated home does not announce the edits that it missed

**Found by** two models, which tested the clients and checked fixes. It is open.

**How it showed.** A member returned to a group under 0.4.0, and was then updated. In 3 of 12 random stories, `sync` never printed an edit from its absence, although `history` had it.

**Cause.** It was not traced. Version 0.4.0 took such changes in, and had no `revised` event.

**A lead beside it.** The first commands after the update waited for [a group to be read again](bug-0.4-updated-home-keeps-a-replaced-reaction.md). In an unoptimised build, `mute` took 11 s rather than 0.3 s, and a send marked no printed message as read.

**Fix and test.** There are none yet.
