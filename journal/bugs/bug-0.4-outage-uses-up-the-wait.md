# An outage of one shard used up the three days

A model that tested accounts found it, on real processes.

## How it showed
A thief barred the owner's devices, and her account's shard was down for three days. When it came back, the thief removed both.

## The cause
The wait ran on the cluster's time, which passes while any shard has a leader.

## The fix
A shard with an open dispute counts at most five minutes for a gap between its logged ticks. What it leaves out has a row of its own.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `OwnerLoses`, and not under those of version 5.

**Cost.** A shard now ticks until the wait of its last bar ends, which is one write a minute.

## A bar from before the upgrade
A model that checked this fix found that a bar which 0.4.0 had set still lost its time, since no ticks had been begun for it. Once version 5 is active, a shard now ticks until three days after the last time that it had noted. `an_outage_does_not_use_up_the_wait_of_a_bar_from_version_4` covers that.
