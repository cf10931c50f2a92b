# A keeper's device denied a share that it keeps

**Found by** a model that tested the command line and the page.

**How it showed.** `shares reveal` said "you keep no share" in three cases: on a device that slept while the share came and its owner was blocked, in the page of a recovered
device that blocks the owner, and in an outage. In an outage it also called a replaced share `in_force`.

**Cause.** A blocked account's chat is fetched only on request. That request reached only as far as the chat had when the device was linked, and the page never made it.
A failed sync was a warning, after which the command answered as if it were current.

**Fix.** A device notes the head of every muted chat, and reads up to it, in the page too. After a failed sync, no share means "not caught up" (exit 4), and a share's state is `unknown`.

**Test.** `a_keeper_denies_no_share_after_a_block_or_in_an_outage`.
