# A namesake could not be closed after a restore

**Found by** a model that tested the operator's commands. A stranger took the name of an account that a restore had lost, and the owner took it back. `account close` then reached only the owner.

**Cause.** The commands found accounts only by their claim to a name.

**Fix.** They also take an id, and the list shows the ids of namesakes.

**Test.** `an_account_can_be_closed_by_its_id`. **Cost.** None.

**Left open.** Until it is closed, the stranger's messages are still shown under that name.
