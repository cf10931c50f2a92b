# A closing is signed in parts

A closing named up to 1,024 facts, of all its account's groups, in each of those groups. It has to name them under the operator's signature, or a store could repeat it on older heads and void what the admin had done.

| Option | Verdict |
|---|---|
| A signed tree, with a branch for each group | Not built. A device of 0.6.0 can't check it, and would refuse the group's facts from then on. |
| One signature for each group | Not built. It triples what restore tokens hold. |
| A signature for each range of groups, under the old digest | Chosen. The range is written as one more id, which an old device passes over like any fact that it does not hold. |

A new device refuses a part whose range leaves its group out. One of 0.6.0 does not, so a store that lies could give it another group's part, which spares nothing. That needs a real closing of that admin.

A member of 1,100 such groups now fetches 1.8 kB for each, where it fetched over 33. Its `sync` took 1.3 s. A device of 0.6.0 took such parts and went on sending, in one run with 40 groups.
Restore tokens still hold the whole list, and about a tenth more.
