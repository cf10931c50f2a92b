# Ordinary refusals paused the changes of a whole group

**Found by** a model that traced [why accounts which change often are slow](../decisions/restless-accounts.md#what-the-pauses-cost).

**How it showed.** In that workload, a third of all rotations took 0.5 to 3 s in place of 0.2, also in accounts that had hardly changed.

**Cause.** A conversation asks for pauses in its members' changes once one entry has been outdated three times. The leader told senders apart by the ends of their chains there, and that end is the same for every device that has yet to write.
So three first messages by different devices, each refused once, paused all members for 6 s. One quick sender could also be refused three times in a tenth of a second, and be saved just after.

**Fix.** Refusals are counted for each device, and only once it has been refused for a second.

**Cost.** A sender that really is outrun waits up to a second longer for the pauses to begin.

**Test.** `only_one_sender_that_keeps_being_refused_for_a_second_asks_for_pauses`, which was written with the fix. The simulator's attacks on a sender in `hostile.rs` pass unchanged.
