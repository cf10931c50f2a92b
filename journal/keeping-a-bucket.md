# Keeping a bucket: trimming, the scrub and the second copy

## The problem

Nothing was ever deleted from a backup's bucket, and over half of its bytes were never needed again. Nothing noticed a lost object until someone ran `verify`. And once [old history](old-history.md) lives there, a lost object is lost messages.

Only the chosen designs were built. The other options have calculated figures, for 24 nodes and 256 shards.

## Who may delete

The ledger's design said that every DELETE follows an applied record that names it. We put that into [the model](../scripts/models/README.md#rule-14) before we wrote any code.

| Option | For | Against |
|---|---|---|
| A record in the ledger for each batch of DELETEs | It is the rule as first written. | It fences claims, but not terms, and not a `verify`. A pack belongs to several shards, so no one shard's record can name it. |
| Delete what is a day old and not needed | No protocol | A frozen leader or a slow restore outlasts any time. |
| **The pointer is the record, and leaders and readers announce themselves** | It needs only the bucket, so a deposed leader or an old disk may trim safely. | Two empty PUTs and one round trip more at each election |

It is the ledger's own argument. Each side writes and then lists, so either the trim sees the newcomer, or the newcomer sees the pointer. The hour's wait is not needed for that. It is there for a store that has not synced the pointer, and for a reader that can't write.

A hold needs an end, since commands get killed. Timing it on the trimming node would begin anew at each restart, so its name has the date. That is the one place where a clock decides, and a store refuses a request whose clock is a quarter of an hour off.

## What the model found

Two things that were already there became wrong as soon as anything could be deleted.

- **Parts were named by their content.** A later copy of unchanged rows has the same name, so a late DELETE would take it. Names now have the lead and the count of commands.
- **A later head could have an earlier base.** A pack that is on its way during a fold outranks the fold's pointer, and leads to the base before. Readers now join the two.

For dropping history, it found that an abandoned object must never be deleted, and that a shard's note of a second copy outlives the follower that had it. A drop now also needs a follower that runs.

## Finding a loss

| Option | Requests a month | Verdict |
|---|---|---|
| Read each shard's head every ten minutes | 1,300 million, for the layers alone | Too dear |
| List what should be there | Few | An object that a power cut has emptied is listed. |
| **Read each object's last bytes once, a minute after its PUT, and read everything weekly** | 70 million, and 60 million for each year of history | Chosen |

The backup is mended by the copy that leaders make anyway. The follower asks the nodes what is lost, and stores it, so no node needs a way into its folder.

## What we got wrong on the way

- **A node stored a pack again whenever it was missing.** With a short wait, it so brought back what had been trimmed, and called that damage. The test of a steady bucket showed a slow leak. Only what a head needs counts now.
- **A store answers a range of an empty object with an error.** That passed for an outage, so a fold would have waited for good. The simulator's store had always answered with no bytes.
- **A copy of an idle shard tied with the damaged one,** and the hash in the pointer's name chose between them. Bases now have a number.
- **A restore read every record of the ledger,** at about a thousand a second. At the target that is over two hours for the sign-ups alone, which no run with a few hundred accounts shows. It now reads those that the nodes will replay.

## Healing

A zone that was away for five minutes started a copy of a third of all data, which left every shard with two replicas in one zone. We now replace no zone of which no node works, and no node unless every other has room for its part.
Room goes by the mean size of a replica, since a hash spreads the shards evenly, and nodes measure that only while one of them is missing. One node that is short holds back the whole replacement. Placing replicas by free space would heal more, but
placement would then no longer follow from the list of nodes alone.

## At size

