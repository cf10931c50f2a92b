# A node hears of revocations before it obeys

## The problem

In 0.6.0 a node asked its peers for a second, and then obeyed. A revoked operator who reached a node that was cut off could revoke the founder there. But a demand for a majority would stop `trust-disk`, which is typed just when there is none.

## Options

| Option | Verdict |
|---|---|
| Put revocations in the map, or only in the ledger | Not built. The map stands still in an outage, and a cluster may have no ledger. Revoking a follower's operator cuts the ledger off. |
| Refuse with no majority | Not built. One node that is left could never be trusted. |
| Have the authority sign each order | Not built. A signed order could be replayed, so it would need a nonce and a round trip each time. |
| Hear most nodes or the ledger, or else have the authority vouch for the connection | Chosen. |

A revocation is done when more than half of the nodes have it, and the ledger if that answers. So either source shows it. The ledger gets a short folder for this, since its whole log can take minutes to list.

The proof is a certificate for a name that both ends export from their TLS session. The node verifies it up to its own issuer, so a later authority counts and a replaced one does not. Our first sketch sent a signature beside a chain.
That was unsound, since `webpki` ignores certificates that it does not need, so a chain's second certificate need not be its issuer. The command sends the proof only after a refusal, so the key is read only then.

## What is left

A revocation that was done while the ledger was down is missing there until a node that has it reaches the ledger again. A node that reaches only the ledger obeys that operator meanwhile.
A node that hears no one still answers looks and backups by its last list, so that a cluster can always come back.

Two operators who revoke each other are ordered by the first node that both reach. A tie-break by seniority was not built, since it would take back a revocation that had been called done.
