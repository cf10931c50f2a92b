# Which concurrent change wins

**Problem.** Two devices of one account change it without seeing each other. Aura's rule, as our
design notes describe it, is that of the operations with one parent the largest hash wins and the
rest are dropped. Ours keeps every fact: removals always count (J3), and a grant counts while its
signers are sound (J4).

**Method.** `crates/identity/tests/journal/winner_rules.rs` feeds both rules the same seeded
schedules of 20 facts, 100 schedules a row. Each fact is signed on an old view with the stated
chance, by any holder of that view, removed since or not. No store filters them. Our model of the
other rule is generous: it keeps a fact that merges a dropped branch.

| Signed on an old view | Devices validly removed | Members again: ours | Largest hash | Added, never removed | Not members: ours | Largest hash |
|---|---|---|---|---|---|---|
| 5% | 365 | 0 | 27 | 401 | 2 | 29 |
| 20% | 377 | 0 | 62 | 373 | 18 | 90 |
| 50% | 310 | 0 | 88 | 395 | 58 | 168 |

These hashes are honest. A thief can sign again until its fact outranks the removal, which takes two
tries on average against a hash drawn at the median, so under the other rule it would nearly always
win. The devices that ours leaves out are void on purpose: someone who approved them was removed
without knowledge of it. The other rule also drops adds that merely lost a coin toss.

**Choice.** Ours. The price is an *unsettled* state that takes one more fact to end, and a reducer
that must find what a late removal voids (see `journal-reduction.md`).

**Three admission rules came out of writing the traps as tests.**

- My first idea was to refuse a removal whose targets are all out already. That lets a thief starve
  recovery: it adds a second key and removes the first, so the recovery key's removal always names a
  device that has just gone. Admitting the removal voids the whole chain of hops at once.
- An add attested by two devices, one of them since removed, can meet today's lower threshold and
  still be void from birth under J4. The store now refuses it, so the user is told.
- Stale parents are admitted, so a thief could make so many heads that the merge would not fit in a
  frame. Past 64 heads a batch must merge, unless it puts a holder out.
