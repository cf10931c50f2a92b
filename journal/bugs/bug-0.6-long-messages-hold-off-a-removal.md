# Other people's long messages held off a removal

**Found by** a model that tested load. At four times its capacity in long texts, a cluster left up to 11 of 16 removals unconfirmed, and some thieves sent on.

**Cause.** Only the gateway knew that a removal goes first. A leader whose flushes were behind refused every command alike.

**Fix.** Each of a leader's bounds has a reserve above it, which entries, files, wake-ups and old history can't use, but for chain ends. The rule names what yields, and not what is urgent, so a removal's next new step can't be left out.

**Cost.** A command is decoded once more, but only while the leader is overloaded. Small commands may take a lane from eight flushes to ten.

**Test.** `an_overloaded_leader_keeps_a_bounded_reserve_for_urgent_commands`. It uses the new interface, so it was not run on the old code.

**What is left.** The reserve is not shared out by account. The other hops [got theirs later](../decisions/one-class-from-end-to-end.md), and the script then had all 16 removals confirmed.
