# A second restore gave strangers what the first had let them take

**Found by** a model that tested the operator's tools. It restored an old backup, and then a newer one.

**Cause.** Giving facts back assumed that whatever was lost had come after all that the backup holds.

| How it showed | Fix | Test |
|---|---|---|
| A stranger who had signed up under a lost name took it from its owner, and read her new messages. | A first fact's receipt tells the era of its sign-up, and an earlier era keeps the name. | `a_second_restore_gives_no_name_to_the_stranger_who_took_it_after_the_first` |
| A recovery by replaced shares came back, and left the account with no device. | A replaced recovery key can't remove the last member. | `a_recovery_by_replaced_shares_empties_no_account_after_a_second_restore` |
| A read mark from the first restore covered messages that only the second brought back. | An era's first mark also notes where the log ended before that era, and no mark covers what lies between. Reading those messages narrows the gap. The note has the form of an empty stretch, which earlier releases ignore. | `a_mark_from_between_two_restores_covers_no_message_that_the_second_brings_back` |
| A home that had seen its sender session lost took it for another copy's when it came back. | The home keeps the sender sessions that the store has lost. | `a_sender_session_that_one_restore_loses_and_the_next_brings_back_shows_no_copy` |

**Cost.** A chat's first mark after a restore is two small messages. The stranger's account does not return. A contact who saw the refused removal holds a fact that the cluster lacks.

**Left open.** Without invitations, nothing proves the era, so an altered program can claim the first.
