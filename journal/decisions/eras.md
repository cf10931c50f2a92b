# The operator's word begins an era

## The problem

`trust-disk` admits that saved entries may be gone, and told no device so. Each thing that counts upwards then needed a leap of its own:
Raft's terms, the map's version, the accounts' index and the running time. Three of them went by a clock, so a given-up node could
[bring back its map](../bugs/bug-new-trust-disk-ends-too-soon.md) or [its history](../bugs/bug-new-given-up-history-returns.md) if the clocks had gone back.
Incarnations and `seq`s did not leap at all. In a model review, one message had `seq` 4 on one device and 1099511627780 on another.

Founding had the same flaw. A new machine can't tell [a token's second use](../bugs/bug-07-second-founding.md) from its first.

Both need a memory that does not go back with the nodes' disks, and the operator's folder is one.

## The design

The folder gives out each era once: a count and a time, both above any that it or the nodes have seen. It saves that before it tells a node.
The term, the map's version, the incarnation, the accounts' index, the `seq` and the running time are all derived from it. Devices see what they see after a restore, and need no new code.

The folder also notes the first founder's disk, and only then orders the founding. It repeats the order for that disk, and for no other.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Shards draw an era whenever they are in doubt. | A snapshot that boots twice counts one era twice, and every power cut would end invitations. |
| A device's evidence of a fork begins an era. | One account could stop everyone. |
| Survivors get certificates of the new era, which shut the others out. | All must have theirs before any switches, or an interrupted command bars a survivor. It shuts out no more than a fence does, since both need the old node to reach a present one. |
| **Heartbeats carry the era, and fences shut the others out.** | Chosen. A node that missed the word learns the era from any peer, and a node that was given up is rebuilt with no new token. |

## What we got wrong

- The backup did not record eras that `trust-disk` began. A restore with an older copy of the folder, which the manual allows, took the same count again. The catalog now has the latest era.
- Only nodes that some trusted replica waited for were fenced off. Nodes that had joined after the trusted snapshot were not, and served their lost history although they had heard a present node.
  Every node that is out of reach is now fenced off, which also took less code. That was not enough when all three voters returned: a fence named a disk, so they took it for a power cut. This one names none.
- A removal that was dated just before the word, and committed after it, would have found its three days long over. Shards refuse times of an earlier era.

## Tests

| What | Test |
|---|---|
| One `seq` | `a_message_has_one_seq_on_devices_that_saw_the_lost_ones_and_on_those_that_did_not` |
| No clock orders two words. | `no_era_is_given_out_again_although_disks_and_clocks_go_back`, `no_history_returns_although_the_trusted_disks_missed_an_earlier_word` |
| Nodes that return | `nodes_that_were_given_up_are_shut_out_by_one_that_does_not_hold_their_shard`, `nodes_that_return_do_not_stop_a_trusted_disk_from_before_its_last_reboot` |
| An interrupted command | `an_interrupted_word_shuts_no_survivor_out` |
| A later restore | `a_restore_from_an_old_folder_counts_the_trusted_disks_in_its_backup` |
| Founding | `a_first_token_that_is_used_twice_founds_once` |

On real processes, 0.3.0 ran `trust-disk` on one node of three, and was upgraded. The other two returned, and one of them was then trusted alone. The command took 0.4 s with 64 shards, and both devices had all four messages under the same `seq`s.

## Cost

Each `trust-disk` ends open invitations, opens the three days and spends one of 255 eras, even if nothing was lost. A shard whose replicas were all given up needs a second word if they return.
A script that never ran an operator's command after `node join` has to run one.

## Limits

A rollback that no one notices begins no era, so [its two `seq`s](../bugs/bug-38-two-seqs.md#after-a-rollback) stay. And a folder that has missed an era, beside disks or a backup that have too,
[counts it again](../bugs/bug-35-operator-loses-its-cluster.md#still-open). Only the operator's clock then says which is later.
