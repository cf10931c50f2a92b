# A leaked key of the fronts could not be replaced

A model that read the manual for open bugs listed it.

## How it showed
Whoever had copied `front.key`, or any node's folder, could name any caller's address to the nodes for as long as the cluster lived.

## The cause
The key was derived from the secret that also makes receipts, which can't change.

## The fix
`cluster front --new-key` draws a random key, and a node prefers a `front.key` in its folder to the derived one. A counter in the derivation would have needed no copying, but a removed node's folder would then give every later key.
Tokens keep their format, so the commands that make one say that the node needs the file. `a_front_key_that_has_been_replaced_no_longer_counts` shows it.

**Cost.** A restart of each node and front for each replacement.

## The other keys, and what else was read again
We built nothing for these. [The threat model](../../docs/security.md#stolen-keys-and-accomplices) states them.

| Power | Why it stays |
|---|---|
| A node's key drains or removes others, or speaks for a node that is down. | [Signed orders were built once](bug-48-removed-nodes-get-back-in.md#still-open), and the thief then took every replica by calling its peers dead. Signed detours would leave that too. |
| One node that lies hides a removal or a block. | A device could ask a second node, but the liar can come to lead every shard, and the second node then repeats its word. |
| A removed node's key uses an invitation that no one holds. | It makes the very calls of an account that a restore has lost. Refusing those [stranded real accounts](bug-new-lost-account-cannot-return.md). |
| The operator steers a group's post by closing accounts. | A group whose admin is closed must get another, and the operator can close all but one candidate under any rule. |
| The operator's folder leaks. | Devices pin that key. Whatever the operator could sign to move them to another, the thief could sign too. |
| An account stores past its total by changing its devices. | We drafted a refusal of links and rotations past twice the total. An owner can recover again and again instead, and we promise that no limit blocks a recovery. |
| A thief with one of two devices wins by acting first. | The two sides are alike in all but the shares, which win. |
| A library's recovery ends the lost devices' blocks. | They look like [a thief's](bug-52-thiefs-block-outlasts-recovery.md), which must end. |
