# A roll call after a restore

## The problem

A restore from a single backup brings back whoever was removed since. Only devices know better, and they may be asleep. We had called that impossible to fix, since the cluster looks the same whether or not anything was lost.
But waiting is right in both cases. The rule is [S10](../../crates/identity/README.md#the-roll-call-after-a-restore).

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who vouches for an account? | Each of the backup's members that is still one. For the shares, at least two. | One device: the thief's looks like any other. Two alone, which we had at first: [the second may have missed the removal](../bugs/bug-0.4-quarantine-ends-too-early.md). Any two members: a thief could give back a lost link of its accomplice. |
| What waits for an account? | Its reading and its sending | Others' sends to it: one sleeper would stop every group that it is in. |
| What waits in a group? | Sends | Reading: devices read the log in order to give its facts back. |
| Who vouches for a group? | Its admins | Most members, which we had [until there was a ledger](#closing-three-gaps). |
| Which restores? | All but those from a follower that saw the cluster stop, and `trust-disk` | All: a follower's backup has every confirmed change. |
| A replacement of the shares | It is refused until the account is vouched for | A provisional one. Two replacements void each other (J4), so the store would have to take a fact out of a journal, and a contact who had fetched it could never write to that account again. |

The rejected options were reasoned through, and not built.

A withheld message is still encrypted to a key that the removed device has. So the quarantine needs a store that does not lie, as a bar does.

## Attacks in the simulator

They are in `crates/sim/tests/account/quarantine.rs`, and the modes `aftermath`, `restores` and `rollbacks` restore both with and without a quarantine. The first version had three faults.

- It took a group's admins from the store's list of members, which marks none in a group with facts. So every group was released at once.
- It asked only witnesses to check in. A device that became one after its sign-in never did (`aftermath` seed 42).
- It held the account's own conversation too. The first device back could not return its settings, so the second one's outdated block hid a message. A test on real processes found that.

## What it leaves open

- A removed device can change the account's settings, such as blocks. It also sees new groups' titles and members.
- No one waits for a device whose own link was lost, until someone gives that link back.
- The backup's only device is trusted, even if a lost recovery had removed it.
- Retired shares recover, and so read new messages, until a device gives their replacement back. Holding them would lock out an owner who has nothing else.
- An owner who has only leaked shares can't replace them in the three days.
- Whoever stays away for three days is not protected.
- A follower's folder that is under a day old begins no quarantine if that follower lost sight of every shard, and no command of the operator's saw them serve afterwards.
- A device of 0.4.0 checks in for its account's groups by signing in.
- In the moment of `trust-disk`, a replica that has not heard of it can still answer a sign-in.
- A backup of version 4 is restored without a roll call, since nodes of 0.4.0 must be able to serve it.

## Closing three gaps

With [a ledger](prepare-then-apply.md), a quarantine follows only the loss of that too. A wait then costs less than it did when every single backup caused one, so we went through the list again.

| Gap | What we did | What it cost |
|---|---|---|
| A group went on once most members had connected. | It awaits every admin. | Eight stories of the simulator then stopped, each with an absent admin. Three had only two members, where no third can read, so such a group still goes on. The other five now outwait the quarantine. |
| No one waited for a device whose link was lost. | It is awaited once its link is back. | One story stopped, in which an account's only device gave back the link of one that was off. Of two members, the returned one can have removed only the one that returned it, so this takes three. |
| A device in quarantine removed groups' members. | It changes no group. | No story needed that. |

The rest stay, and these were reasoned through and not built:

- The backup's only device, and shares that were replaced, look exactly like an owner who has nothing else. Holding them means holding every account with one device for three days, with no way out.
- Settings have to be given back, and the store can't tell those from new ones, since it reads neither.
- Hiding new groups would take hiding key records and facts. A device must read both to give back what was lost, and a joining that was given back looks like a new one.

## What it costs

After `trust-disk` or a restore from a single backup, someone with two devices of which one stays off gets no new messages for three days, unless they recover with the shares. Each account adds one small entry to each shard, once. Outside a roll call, nothing more is read or written.

## Why one absent device holds its account

That wait breaks P4, so we looked for a shorter one that is still safe. Take two runs with one backup. In the first, the laptop sleeps and nothing is lost. In the second, the laptop removed the phone after the backup, while all other devices slept. The cluster and every present device hold the same bytes in both. P4 asks that the phone be served in the first, and P6 that it not be in the second.

| Idea | Why it is not safe |
|---|---|
| Most devices prove that there was no removal. | One device can remove another alone, and have that confirmed while the rest sleep. |
| With `revoke` at 2, some signer is present. | It may have signed only a proposal, and not know that the absent one completed it. The shares also remove alone. |
| A device shows a dated proof of its membership. | Nothing that outlasts the loss says when the old cluster last served. |
| Await no link that had never connected. | It may have connected after the backup. |
| Let the account send, but not read. | A removed device's messages would be saved and shown (P7). |

These were reasoned through, and not built. The wait stays, and `known_issue_one_absent_device_holds_back_no_message_after_a_restore` shows it.

## A roll call that begins while a device is connected

The test `shards_go_on_without_nodes_that_are_gone_for_good` hung in 13 of 13 runs. An account's only device stayed connected through `trust-disk`, and was in no quarantine, so nothing made it sign in and hear of the roll call. Once it linked a second device, that one waited for it. A gateway now has a device sign in again as soon as it newly owes a check-in.
