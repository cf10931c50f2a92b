# An admin left although that was called off, or had ended

- **Found by:** a model that tested devices and thieves, with `called_off_leaving_still_happens` and `two_syncs_revive_a_called_off_leaving`, and a model that tested clients, with `ended_leaving_starts_again`.
- **How it showed:** The device that had asked took her out days after `group stay`, or after the heir had changed.
- **Cause:** The store could not tell a device's own repeat from a new request. It let one pass if no wait was needed any more, and otherwise refused only the first.
- **Fix:** A repeat [says that it is one](../decisions/facts-name-their-cause.md), and is refused unless that request stands. A new heir deletes a request.
- **Cost:** A change to a group reads one more row for the senior admin and for each who goes.
- **Test:** `a_repeat_finishes_a_request_that_stands_and_begins_none` and `a_new_heir_ends_a_request_even_if_the_old_one_is_next_in_line_again`. They were seen to fail with the fix taken out.
