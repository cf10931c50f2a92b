# A send that got no answer before a power cut stays unconfirmed

**Found by** a model that checked the promises. **It is still open,** and nothing was built.

**Cause.** The shard lacks the message, and [can't tell a power cut from disks that were put back](../decisions/skipping-places.md). In the second case the message may have been saved and shown, so "refused" could be false.

| Option | Verdict |
|---|---|
| Call it refused if a follower has vouched for the disks. | A follower trails the shard, and the send is by its nature from the last moment. Take a snapshot, let the message be shown, stop all before the follower's next round, and put the snapshot back: nodes, follower and sender are as after the power cut. That would trade a true "unknown" for a rare wrong answer. |
| Keep the text, and send it again unasked. | It would end as saved, but perhaps days later, and [with a second `seq`](bug-38-two-seqs.md#a-send-in-flight-at-a-restore). |
| Show no message until the follower has it. | Every message would wait for a cut. |

A send with `--key` or `--keep-trying`, and the page's outbox, already save such a text once. `a_send_is_settled_after_a_power_cut` in `check/known_issues` shows what is left.
