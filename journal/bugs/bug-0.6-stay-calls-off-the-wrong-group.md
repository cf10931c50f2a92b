# `group stay` called off the wrong group, or was refused at a limit

- **Found by:** a model that tested clients, with `stay_calls_off_the_wrong_group`, and a model that checked a record of requests against the promises, with `limit_keeps_an_admin_from_staying`.
- **How it showed:** It exited 0 for a group that had lost the name, or 3 at a storage limit, and the admin then left.
- **Cause:** The name was looked up only on the device. The call was limited, though the leaving was not.
- **Fix:** The name is confirmed with the cluster, and the command warns if nothing waited. No limit or suspension refuses it.
- **Cost:** One more call.
- **Test:** `staying_finds_a_group_that_the_device_has_not_heard_of` and `no_limit_refuses_the_withdrawal_of_a_resignation`. They were seen to fail with the fix taken out.
