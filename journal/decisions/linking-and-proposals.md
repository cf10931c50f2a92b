# Linking a device, and signing at different times

## The link code
The new device and its approver must each be sure of the other, through a cluster that may lie, with one
string that a person copies.

| Design | Why not |
|---|---|
| The code holds the new device's keys | The post-quantum key alone is 1,216 bytes. |
| A short code and a password-authenticated exchange | Both devices must be online together, and `link --no-wait` says that they need not be. |
| **A 128-bit code that names and encrypts an offer left at the cluster** | Chosen: 26 characters, and no round trip between the devices. |

The approver knows that the offer is the device's, because only it had the code. The other direction needs
no second message. The new device's consent names one account and is inside the encrypted offer, so if the
cluster lied about whose name it is, the real owner's device refuses, and the impostor never sees the consent.

## Where history ends
Messages from before a link are history, and later ones are new. The new device can't draw that line when it
first connects: after `--no-wait` that may be days later, and it would swallow days of new mail. So the
device that completes the grant asks where every conversation stands and writes that, encrypted, into the
fact. If a shard is out of reach it goes ahead without, and the new device draws the line itself. A recovery
has no such witness, so `recover` does not return until the line is drawn.

## Which proposal a repeated command signs
Running the same command on a second device should sign the first one's proposal, not start a rival. The
first version took any waiting proposal for the same change. Reading it again as a thief showed two attacks.
A stolen device can leave a proposal for its own removal on an old view. Signing that voids every device
that it approved since; and a device too new to sign on that view got an error, so the removal was blocked.
A command now takes up only a proposal that it can sign and that voids no one. Anything else takes an explicit
`sign`, and is listed with what it would void.

## What the simulator found
- **A merge that stranded an epoch.** A device wrote the rotation that merges a grant while the secret of a
  fact that it had just fetched was still on its way, so the merge did not link that epoch, and the new
  device could not read what was sent under it. Nothing is authored now while a secret is outstanding.
- **Cuts that no one wrote.** A sign-in says whether a removal is open. One that landed between that answer
  and a new device's first fetch was taken for old history. It was a self-removal, so no other device was
  going to finish it.
- **A secret left behind by a recovery.** Of two rival recoveries, the loser had opened the winner's epochs with
  the recovery key and cached them. What that key opens now stays in memory.

## Confirming a removal
The remover polls the store, from 5 ms apart, and writes the cuts that each answer lists. A push would save a few
polls and need its own repair after a failover. It was not worth building: with 200 conversations that the removed
device had written in, `lanternpost-lab bench removal --cores 4` confirmed in 49 ms at the median and 74 ms at worst
of five, on a busy machine, against a goal of 250.
