# The rule for newcomers forgets a returned addition

**Found by** a model that checked [that rule](bug-0.4-group-given-away.md). It is open.

**How it showed.** One device of three handed a group to a newcomer whose addition a restore had lost.

**Cause.** An addition that is given back makes no newcomer. No fix has been tried.

**Test.** `known_issue_a_stolen_device_cannot_give_a_group_to_a_newcomer_whose_addition_was_given_back`.
