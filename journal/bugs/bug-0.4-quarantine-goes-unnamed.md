# Small faults around a restore

**Found by** models that tested the quarantine and the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The page never named a quarantine, and `chats`, `history` and `block` waited out their timeouts in one. | Only a sync that timed out told of it. | The device warns once a call is refused for it. Commands that can do without a sync then go on after 1 s. | `commands_that_need_no_new_message_do_not_wait_out_a_quarantine` |
| An empty `followers.json` kept a node from starting. | Its error was fatal, although the data folder has the same list. | The node warns and goes on. | `an_empty_file_stops_no_node` |
| `--missed 100` spoke of 255 restores. | The count was spent before it was checked. | The refusal names the highest count that fits. | In `devcluster`'s `declarations` |

**Cost.** None.
