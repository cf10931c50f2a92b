# After a restore, the removed read new messages

**Found by** a model that checked a record of requests against the promises. A device and a group's member were removed after a single backup. After the restore a contact wrote first, and both read it. The device also sent a message.

**Cause.** The restored cluster trusted the backup's members at once.

**Fix.** Accounts and groups wait in [quarantine](../decisions/roll-call-after-a-restore.md) until enough devices have given back what they hold. That file has the cost, and what is left open.

**Tests.** `a_revived_device_gets_nothing_before_or_after_its_remover_connects`, `a_group_takes_no_message_until_its_admin_has_given_a_lost_removal_back` and `a_bar_outlasts_a_restore_while_all_who_saw_it_are_away`.
