# The rule for newcomers stops an only device, and forgets a returned addition

**Found by** a model that checked [that rule](bug-0.4-group-given-away.md). These are open, and have no test.

| How it showed | Cause |
|---|---|
| After a recovery, an account's only device was told to repeat a handing over on another device. | A recovery adds its device to an account with no members, which was not published to the groups' shards. |
| So was one whose last change was a policy from before `cluster upgrade`. | Such facts were never published. |
| One device of three handed a group to a newcomer whose addition a restore had lost. | An addition that is given back makes no newcomer. |
