# A setting by title gave a wrong reason

**Found by** a model that checked fixes.

**How it showed.** `accept TITLE` blamed the network while another group's shard was down. A removed device's `mute TITLE` said to try again.

**Cause.** [A setting now confirms its title](bug-0.4-slow-line-mutes-the-wrong-group.md), and gave that step's error as it came. The title of a request needs every shard, since any may have a namesake.

**Fix.** The first is refused with the advice to use the group's id, which works. The second gives the sync's refusal. Neither costs anything.

**Tests.** `a_title_that_needs_every_shard_says_to_use_the_id` and `a_setting_by_title_says_why_its_device_is_shut_out`.
