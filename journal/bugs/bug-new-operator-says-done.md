# The operator's commands said "done" too soon

A model that followed the manual as a new operator found these.

| What happened | Cause | Now | Test |
|---|---|---|---|
| `node join` with a token that was made again kept the old key. | It replaced only certificates of 0.2.0. | It installs the token's key, and says that the old one still counts. | `a_repeat_with_a_new_token_installs_its_key` |
| `cluster wait` returned in 55 ms while a new node was starting, and 47 shards then moved. | A node that did not answer yet looked like an unused token. | It waits 10 s for such a node, and then names it. | `a_wait_gives_a_new_node_time_to_join_and_names_one_that_does_not` |
| `safe-to-stop` failed right after `cluster wait`. | The wait went by the leaders' word, and the check by each node's own. | The wait applies that check to each node's report, and lets leaders hand back first. | `a_wait_lasts_until_each_node_has_heard_that_the_shards_are_whole` |
| `invite --name` printed a code for a name that was taken. | It never asked. | It asks, if a node answers. | `no_invitation_is_made_for_a_name_that_is_taken` |
| Health checks could not read `authority.crt`. | It was written as secrets are. | Its mode is 0644. | `only_the_files_with_no_secret_can_be_read_by_others` |
| A byte order mark in `roster.json` stopped every command. | Only some parsers dropped it. | The one function that reads text does. | `every_file_may_be_saved_with_a_byte_order_mark` |

No wait can tell a node that is about to start from one that never will. Waiting for ever would hang every rolling restart beside a spare token, and failing would break the same scripts.
Leaders may never hand back under load. So both are waited for, but only for a while.

With 64 shards on a busy machine, three nodes were added in turn. The waits took 2.0 to 6.7 s, and every node then said that it was safe to stop. A wait at rest took 49 ms.
