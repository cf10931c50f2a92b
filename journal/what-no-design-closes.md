# What no design closes

A model review listed known issues in which two runs look alike to everyone, while the right answers differ. A second model checked each argument, by looking for a party that
could tell the runs apart. Those that hold are [limits](../docs/promises.md#what-no-design-can-promise), and their tests begin with `limit_`. Each such test asks for what can't be had, and is expected to fail.

| Case | The other run | Verdict |
|---|---|---|
| An old majority that reaches no new node goes on saving. | A minority has died, and the majority must serve. | Holds. A lease from the follower or the operator would tell them apart, but its loss would stop a sound majority. |
| A machine that was paused with its clocks saves before it has looked around. | It was never paused. | Holds until something reaches it from outside, unless every write waits for every address. A broken link is now taken as such a sign. |
| Old disks serve after a reboot. | A power cut, which must heal by itself. | Holds only with no follower in reach. [Our first proofs were too wide](backup-as-witness.md). |
| An operator's folder and a backup that have both missed an era count it again. | That era never began. | Holds, [short of a clock](bug-35-operator-loses-its-cluster.md#still-open-and-why-no-fix-is-possible), for which a count of 255 has no room. |
| After a restore, a removed device or replaced shares work. | The change was never made. | Holds until a device that knows of it connects. Freezing all accounts would also stop an owner from removing a thief. |
| A device that rejoins can't read what was sent while its link was lost. | It was never linked, and must not read. | Holds. The sender sealed to the members that it could know of. |
| A contact who holds a lost link and its removal can't write. | A hidden fact has sealed the newer keys to the removed device. | Holds until the author of those facts connects or is removed. |
| A contact who saw a lost replacement of shares, and then another, can't write. | A thief made the second with the old shares. | Holds. Both have the same signer. |
| A lost addition that crosses its author's departure is void. | The author dated it back. | Holds. Receipts could order the two only by trusting a store that may lie. |
| A send stays unconfirmed after a restore, or is printed under two `seq`s. | It never arrived, and no one showed it. | Holds for a restore. Never sending it again would keep one `seq`, but would drop every message that had not arrived. One message had two in a run with four restores under load. A removed device that can't ask about its send is another matter, and stays a known issue. |
| A cut-off copy of a home refuses a key that the other copy has saved. | It is the only home, and P2 demands the refusal. | Holds. |
| A store withholds a removal, a block or a cut. | It has not been written yet. | Holds for withholding alone. A contact's offer under an old key can be narrowed by fetching the key first. |
| A store dates a past member's message back, or shows a skipped one late. | It was signed in time and delayed, or its sender was rolled back. | Holds. [Signing the tips in the removal failed](bug-62-a-store-that-lies.md), since the store can give the removal last. |
| Replaced shares and a lying store void the new shares. | The second replacement is the owner's. | Holds. Both have the same signer and parents, so a rule that picks one can pick the thief's. |
| A lost bar or decline is missing while every device that saw it is away. | It was never made. | Holds. [Ballots](ballots.md) bring it back from any one of them. |
| A lost fact of 0.2.0 with no receipt misses today's threshold, or waits. | A thief signed it today, or kept one that was declined. | Holds. [Two attempts](bug-new-lost-policy-has-no-receipt.md) let that thief in. One sign-in after the upgrade fetches the receipts. |
| A message passes for a write in a log that 0.2.0 left in a crash. | That write was made, and confirmed. | [The files are the same](bug-61-planted-batch.md#the-file-that-020-was-writing). No second model has checked this one. |
| A node's key has a peer given up. | An honest voter has a dead peer. | Holds while dead nodes are replaced with no operator. Maps that the operator signs would end that, and the key would still lead shards: no protocol of three replicas survives a liar. |

What devices get wrong after a rollback that no follower saw is not impossible to mend case by case. It stays one known issue, which now needs two things to go wrong.
