# The rule for newcomers forgot a returned addition

**Found by** a model that checked [that rule](bug-0.4-group-given-away.md).

**How it showed.** One device of three handed a group to a newcomer whose addition a restore had lost.

**Cause.** The store noted newcomers and removals only for new facts.

**Fix.** It notes them for returned facts too, in their order. Their three days count from the return, since a fact's own date is its signer's word. If a whole group returns, those with whom it was founded are no newcomers.

**Tests.** `a_stolen_device_cannot_give_a_group_to_a_newcomer_whose_addition_was_given_back` and the test after it.

**Cost.** For three days after a restore, handing a group to a member whose addition was lost can take a second device, however old that addition is.
