# The limits, read again

This is a model review of each entry in [What no design can promise](../../docs/promises.md#assumptions), by a model that wrote none of [the arguments](../decisions/what-no-design-closes.md).
It asked one question: would a wait, a refusal or an "unknown" avoid the harm in both runs, without stopping plain use? It read the code for disks, founding and `seq`s, and only the arguments for the rest.

## Disks, founding and `seq`s

| Entry, and words from its `limit_` tests | Verdict |
|---|---|
| Old disks with no witness: `most_disks`, `a_sole_founder` | **Stays** for the loss. The only safe answer is to wait for a person, after every power cut and every reboot of a single node. It was too wide for [a late follower](bug-0.4-old-disks-beside-a-follower.md) and for [the answers afterwards](../decisions/skipping-places.md), which are fixed. A count of writes in the node's folder would also catch a data folder that is put back alone. That is **open**. |
| The same, with memory: `put_back_with_its_memory` | **Stays.** The machine can't notice that anything happened, so the wait would have to follow every lost link, and any double fault would stop a shard. |
| The same, from before the first follower: `whole_machines` | This model wrote that argument, so it **needs another reader**. |
| An unconfirmed send that such disks lost | **Fixed.** "Unknown" is true in both runs. |
| An old majority: `falsely_declared_off`, `a_majority_that_was_given_up` | **Too wide.** The commands [can refuse](bug-0.4-operators-word.md). It stays after a false word, since only a lease would help, and its loss would stop a sound cluster. |
| A folder that has missed an era: `all_deny` | **Too wide.** A copy can know that it is one, and ask. It stays for a folder that looks like the newest, unless every restore asks, which would teach operators to answer 0 without thought. |
| A send whose answer was lost with the cluster: `in_doubt_at_a_restore`, `saved_again_under_its_key` | **Stays.** The first already says "unknown". Refusing the second would end retries by key, and the `id` is the same at both places. |
| A used invitation: `an_invitation_stays_used` | **Stays.** Refusing would end all invitations at each power cut. The code still admits only one account in the surviving history. |
| A policy that such disks lost: `a_policy_that_a_rollback_lost` | **Stays** for the wrong clock. It is **open** for the command that wrote nothing, which could always write its fact. |
| The same key damaged twice | **Stays.** It is already a stop. |
| A log that 0.2.0 left in a crash: `no_command_in_the_file` | **Open.** A node could refuse an ambiguous end, and be rebuilt from its peers. Only an upgrade after a crash would wait. |
| A link that 0.2.0 approved | **Open.** A device whose note has no hashes could show everything as new, which hides nothing. |

## The rest

| Entry | Verdict |
|---|---|
| A change that the backup lacks; shares that are replaced twice | **Stay,** beyond the bounded wait that there now is. An endless one would lock out an owner whose devices are lost. |
| A change of 0.2.0 with no receipt | **Stays.** It is already a refusal or a wait. |
| The three entries on lost or unfinished additions | **Stay.** Each already ends in a wait, or in a refusal that the members are told of. |
| A node that lies | **Stays** for what it says as a replica. It is **open** for draining and removing others, which could need the operator's signature. |
| A setting that a stolen device made; a group that it gave away | **Stay.** The device had the right when it acted. Asking a second device each time would stop plain use. |
| Two running copies of a home | **Stays.** Calling the key's fate unknown was [tried and undone](bug-new-two-copies-cross.md#what-is-left), since it breaks P2 in plain use. |
| A stopped process | **Stays.** It is already a refusal that names the cause. |
| A message that crosses a removal | **Stays.** Asking first only moves the race. |
| A namesake that no one could be told of | **Stays.** The other devices would have to refuse every name while any shard is down. |
| A store that withholds | **Stays** if all nodes lie. It is **open** against one node, since a device could ask a second, and for the joiner, who could be told that completeness is unknown. |
