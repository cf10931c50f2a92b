# Limits for each account

## The problem
In 0.2.0 one device saved 125 to 174 MB a second without end. One stranger made 30,000 groups with a victim in 10 s, after
which the victim could not send, sync or block. The limits that existed counted calls, on one node.

## Counting bytes across the cluster
A send must not consult another shard. Only the chosen design was built; the others fell on paper.

| Option | Verdict |
|---|---|
| Each gateway keeps its own limit | 24 nodes give 24 times the rate, and a total needs a disk. |
| Gateways lease credit beforehand | Exact, but a send waits for the account's shard whenever a lease runs out, and fails with it. |
| Conversations count, and tell the account | It needs a second durable outbox, and a further field on every append. |
| Gateways judge by a copy, and report afterwards | Chosen. |

The copy comes with the sign-in. A gateway reports once an account has used 256 KiB, and the rest for one shard each second, so
small senders cost a node about one command a second in all. Debt may pass the burst, so what several gateways let through
at once is paid for later. A killed node forgets what it had not reported, which errs in the sender's favour.

A copy over a second old never gives a final refusal, since a removal or an operator may have made room. A wait of up to 2 s is passed
to the device as a wait. Refusing there would leave holes in a bot's stream.

## A thief's use
The owner after a theft looks just like an abuser who links and removes a device of their own. Whatever room a removal gives one, it
gives the other. A grant that is rationed by time fails, since the thief can spend the ration first. So every removal gives room: half
the total until twice the total is stored, and 1 MiB after that. The rate still binds, and the operator's list shows such an account.

## Requests
The store did not know who was a stranger. Hiding unaccepted conversations would break bots, which never accept anything. So the
sender is refused instead, at the adding, and nothing saved is hidden unless its reader has blocked the sender.

- A cap on all strangers' one-to-one conversations can't tell a celebrity from a victim, and would let a flood lock honest strangers out. There is none.
- A registration is gated too. Without that, a stranger could make each of the victim's connects ask all 256 shards.
- Writing counts as an answer, and is looked up only when a list is full. That needs nothing from the client or from old data.
- The bound on an unanswered conversation has to pass a 10 MB burst and a sleeper's backlog, so it is loose: 64 MiB a day.

## Measured
Three local nodes, 256 shards, the dev profile, on a shared 32-core machine with a load average of 60 to 140.

| | Result |
|---|---|
| One stranger tries 30,000 groups | 20 are made. A refusal takes 13 to 25 ms. |
| The victim's `send` and `sync` meanwhile, median against calm, four runs | 1.05 to 1.93 times, and 1.15 to 1.70 |
| A blocked account sends 120 MB | The home grows by under 0.1 MB. `send` takes 1.04, 1.16 and 2.03 times calm in three runs. |
| Three devices past their burst, in 16 conversations | 21 MB in 20.0 s |
| A send past the total | Refused in 1 ms. After a removal the next one is saved. |
| 5,000 conversations, 5,000 strangers to one account, 10 MB in a burst, the sleeper | All pass. |

The 2.03 had no control. The later two runs timed an untouched account in turn, and the victim was within 1.3 times of that. What
metering costs a send was not measured.

## Wrong guesses
- **Refusing a blocked account's groups.** Two existing tests create such a group and expect it to work, and they were right: the refusal
  gives the block away. Those groups are now taken and muted.
- **Muting whatever the blocked account had asked leave to add me to.** Anyone can ask that for any group id, so a pest could have had a
  friend's group muted. The conversation now records who really added each member.
- **Calling a cursor on a muted conversation a fork.** The device then looked into every conversation, and fetched 62 MB from a blocked
  account. Only the stress script showed it. The store now checks such a cursor against history, as any other.
- **Closing an address's connections once it held half the free sockets.** With few open files, that shut out a neighbour behind the same address.
  It now applies only past the address's share.

## Refusals that were wrong
A model review began from 108 refusals among 1,000 groups that were started at once, by a founder to whom their member had written.

| Fault | Cause | Now |
|---|---|---|
| Groups that were started at once were refused. | All of them found room, so none looked for an answer. The commands then filled the list, and their refusal was passed on. | A command that finds the list full sends its request back to be judged again. In the simulator 100 of 300 were made before, and now all are. |
| A refusal could rest on a replica that was behind. | Both questions took whatever a replica held. | A refusal rests only on current answers. Room may still be found on any replica. No test covers this one. |
| An answer was forgotten with the device that wrote it. | Only present devices were asked. A block then also muted a group that its user had written in. | A cut keeps the answer. One whose device was removed under 0.2.0 is still forgotten. |
| One account could not add another to 24 groups. | The limit was 20, which a bot that sets up a new colleague passes. So did a test from 0.2.0. | It is 100. A refusal asks about each group on the list, so one call looks at 16 full lists at a time. |

The table under "Measured" is from the limit of 20.

By arithmetic, no workload of the lab comes near a limit. The busiest sender of `surge.toml` writes about 26 MB, a backlog is at most about 22 MB,
and all the key records of `workplace.toml` together are about 140 MB. That workload ran at 0.25, 0.4 and 0.5 of its scale with no refused send, and at
0.4 `lanternpost_limited_total` was 0 on all five nodes, 4 s before the end. One earlier run at full scale, on an overloaded machine, had 2,114 refusals. Their cause was
not recorded. The lab also counts as refused a send that the cluster could not take in time, which is the likelier one.

## What is left
- Many accounts together can still open a conversation each, as a celebrity's fans do. Invitations are what bound that.
- The founder's key records count against the 64 MiB. So a group that grows one by one to some hundreds, while no one accepts or writes, would meet it.
- An accomplice's message makes a group answered, which lifts its 64 MiB bound for all its members.
- Small changes to an account, and removals, are counted but never refused. Only the rate of signatures bounds them, and a guest has that rate for each connection.
  No total can bound them while the manual promises that no limit refuses a removal, a rotation or a recovery. Each stores a fact, and an owner's thousandth recovery looks like an abuser's.
- Strangers can push out offers to link. A new device has no account, so only its address tells it from a flood. We weighed two rules, and built neither. A share of the queue for each address would shorten it for a crowd behind one, and a flood from a few dozen would still win.
  Evicting from the address that has the most would drop a household's fresh offer ahead of thousands of spent ones. Both would put addresses on the disks and in backups.

## Measured again with the limit at 100 groups
One run of each at `0983dcb`, on a machine that was also running tests. A stranger made 100 of 30,000 groups, and a refusal took 81 ms. The victim's `send` took 1.15 times
its calm time during the flood and its `sync` 1.10, and at worst 1.35 and 1.72 times afterwards. Once blocked, the stranger sent 120 MB and the victim's home did not grow.
Past its burst, one account filled the disks at 3.1 to 3.4 MB/s over three replicas.
