# A new device printed `revised` for an old change

**Found by** a model's checker of clients' records, three times in a run of nine minutes that had a restore.

**How it showed.** Someone had returned to a group, and had been given the edits that they missed. A minute later they linked or recovered a device, which announced those edits.

**Cause.** Two faults met, both of which the simulator shows. A device reads the end of a long history first, and after a restore every history counts as long. So a member's new device read the disclosure before the edit, forgot the disclosure, and passed the edit on again.
And a device took an edit for news whenever the message that carried it was news. The record does not list disclosures, so it fits this cause without proving it.

**Fix.** A device remembers a disclosure of what it has yet to read. An edit is news only on a device that began before the return, since any member may repeat a disclosure for someone else.

**Tests.** `a_device_that_reads_a_long_historys_end_first_passes_nothing_on_again` and `an_edit_is_history_to_a_device_that_began_after_the_return_whenever_it_is_passed_on`.

**Cost.** One small row in the cache for each such disclosure. A device that begins between a return and a late disclosure has the edit only in `history`, like the message that it changes.
