# A former contact escaped the limit on a stranger's groups

A model that tested the clients showed it on real processes.

## How it showed
After `contact add` and `contact remove`, the other account could add the user to 120 unanswered groups.

## The cause
The one-to-one chat stayed accepted, which counts as an answer at the limit.

## The fix
From version 5 on, the end of a contact ends that acceptance. Having written still counts, since it now has [a record of its own](bug-0.4-second-block-hides-own-messages.md).

`a_former_contact_is_a_stranger_again_unless_it_has_been_written_to` shows it.

**Cost.** A former contact counts as a stranger if the only device that wrote to it was cut under version 4.
