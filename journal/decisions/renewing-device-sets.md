# Renewing device sets at every opening

## The problem

A model of two shards showed that a rollback of one second can leave a conversation on a removed device's key, although the removal is reported as confirmed. No run had shown it, since the simulator put all disks back to one moment. With one replica and one node put further back than the others, it shows in three ways.

| What is lost | What follows | Test |
|---|---|---|
| The conversation's shard loses a notice that it had acknowledged. | It goes on saving messages under the old key. | `a_chat_whose_shard_lost_a_confirmed_removal_saves_nothing_under_the_old_key` |
| The account's shard loses a registration. | A later removal never reaches that conversation. The account's devices also never ask that shard for news, and call themselves current without it. | `a_removal_reaches_a_chat_whose_registration_was_lost` |
| The account's shard loses some of its index. | The next device set ranks below the one that is held, so it is acknowledged and ignored. | `a_removal_outranks_the_changes_that_its_shard_has_lost` |

`trust-disk` already had shards compare device sets afterwards, but a power cut did not, and even after `trust-disk` a shard took entries while that was under way.

## The rule

An *opening* is a restore, a `trust-disk`, or a start from disks that no one vouches for. At each, the shard jumps its index, and compares device sets with every shard in both directions. Until it has done so with a shard, it takes no entry of a conversation with a member there, counts that shard as registered with all its accounts, and confirms no removal. The store notices an opening by itself, so no path to a recovery can forget it.

A shard also answers no query until it has applied the skip or the jump that an opening begins with. A read barrier does not wait for a proposal, so a device that was connected during the boot used to be told that lost places were not skipped, and then numbered messages differently from other devices.

## Options

| Option | Verdict |
|---|---|
| Register a conversation's members again at its first entry, as the model does | Not built. It needs a mark for each device set, and two more commits before most sends, just when all devices return. Comparing a pair of shards takes two queries, and commands only for what differs. |
| Tell all shards of each older account's next removal, as the model does | Not built. It mends removals, but a lost registration also hides a conversation from returning devices. Collecting the registrations mends both, and ends. |
| Hold all of a shard's entries until its whole comparison has ended | One shard that stays down would then stop every conversation. Progress is kept for each other shard instead. |
| Compare in one direction, as `trust-disk` did | That is enough only if every shard is opened. A power cut in two zones opens some. |
| Have a removal outrank a held device set whatever their indexes, for disks that are started twice | Written, and deleted. Peers know a node's incarnation, so the story that needs it waits for the operator. |

## Cost

After an opening, sends wait for the first half of the comparison, and returning devices for the second. That is one or two sweeps in a small cluster. At two million accounts a shard holds about 150,000 device sets, so by calculation each of 24 nodes reads some three million rows. We have not timed that. An entry costs one more test of a flag.

## What is left

A gateway that outlives a shard's whole reboot could deliver a registration that the shard has lost, after the comparison has passed. Its call ends within seconds, and a machine takes longer to boot. Machines that are put back with their memory are not opened at all.
