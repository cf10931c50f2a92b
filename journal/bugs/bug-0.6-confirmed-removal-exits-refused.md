# A confirmed removal exited as refused

- **Found by:** a model that checked a record of requests against the promises, with `limits_give_wrong_answers`.
- **How it showed:** While the account was suspended, `device remove --undo-hours` put the device out and exited 3.
- **Cause:** The command returned the undoing's error.
- **Fix:** It gives that as a warning, and exits 4.
- **Cost:** None.
- **Test:** `a_removal_whose_undoing_fails_is_not_called_refused`. It was seen to fail with the fix taken out.
