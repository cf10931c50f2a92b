# A thief's acceptance of a group stayed at the cluster

- **Found by:** a model that tested clients, with `thiefs_acceptance_outlasts_its_undoing`.
- **How it showed:** The group was a request again, yet its messages woke the phone.
- **Cause:** No call took an acceptance back.
- **Fix:** One does now. The group still counts as answered, so its founder's limit stays lifted.
- **Cost:** A call and a command of version 7.
- **Test:** `the_cluster_is_told_that_a_thiefs_acceptance_is_void`. It was seen to fail with the fix taken out.
