# A name reached the older of two groups after two outages

**Found by** a model that tried leads, with `name_reaches_the_wrong_group_after_two_outages`.

**Cause.** A device that had not heard from every shard took a name for the one group that it knew.

**Fix.** A name is [pinned](../decisions/pinned-titles.md) to the group that it has led to. While a shard of the account is down, any other name is refused, so its first use on a device then needs the id.

**Test.** `while_a_shard_is_down_a_title_leads_only_where_it_has_led_before`. It was written with the fix, and the script showed the failure.
