#!/usr/bin/env python3
"""Searches each model with every rule in force, and then once without each rule, which must fail.

Name `ledger` or `deleting` to search only those models. With -v it prints each counter-example.
"""

import gc
import sys

from deleting import COPIED_RULES, DURABLE_RULES, TRIMMING_RULES, Dropping, Trimming
from ledger import FENCE_RULES, MOVE_RULES, SHARD_RULES, Fence, Shards
from search import check

gc.disable()  # States hold no cycles, and looking for some is slow.
results = []
if "deleting" not in sys.argv:
    results += [
        check("Fence, 2 recoveries, 3 changes", lambda it: Fence(it, 2, 3, False), FENCE_RULES),
        check("Fence, 3 recoveries, 1 change", lambda it: Fence(it, 3, 1, False), []),
        check("Fence, a move, 2 recoveries", lambda it: Fence(it, 2, 1, True), MOVE_RULES),
        check("Shards, 2 losses", lambda it: Shards(it, 1 if it else 2), SHARD_RULES),
    ]
if "ledger" not in sys.argv:
    results += [
        check("Trimming, 2 leaders, 2 packs", lambda it: Trimming(it, 2, 2), TRIMMING_RULES),
        check("Dropping, a durable bucket", lambda it: Dropping(it, True), DURABLE_RULES),
        check("Dropping, with a backup", lambda it: Dropping(it, False), COPIED_RULES),
    ]
sys.exit(not all(results))
