# Four stories of the simulator fail, and have not been traced

## How they showed
An author played seeds 300,000 to 319,999 of all ten modes at `8ea8431`. Four of the 200,000 stories failed. All four also fail at `caf344f`, and no older commit was tried.

| Story | What fails | What the trace shows |
|---|---|---|
| `restores` 317715 | A device sends in a group from which its account has gone. | The account went while its only device slept, and restores followed. |
| `restores` 318102 | The same | The same |
| `slow` 311204 | A message is shown twice. | Devices lose their caches twice. It may be [the known issue of rebuilds](bug-new-rebuild-in-an-outage-hides-news.md), but that was not shown. |
| `cluster` 312439 | After the faults have ended, the audit asks a node for an account's facts. | The node answers that they are not current. That is a wait, and no wrong answer was seen. |

## Cause and fix
The causes were not traced, and no fix was tried. Each may be a fault of the product or of its story.

## The tests
These play the four seeds, and are expected to fail. A change to the timing of the code can make a seed pass without a fix.

- `known_issue_no_one_who_has_gone_sends_after_many_restores`
- `known_issue_no_one_who_has_gone_sends_after_four_restores`
- `known_issue_no_message_is_shown_twice_among_slow_nodes_and_lost_caches`
- `known_issue_the_audit_of_a_healed_cluster_gets_current_facts`
