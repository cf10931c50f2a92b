# Facts that a contact gave back stay without their secrets

## How it showed

The simulator's mode `aftermath` found it in one story of 5,000 (seed 4016, before that story was last changed). After a restore, an account's key was never
published again, so neither it nor its contacts could send. Reading then showed a second form, in which a device that was linked later could not read the history.

## The cause

A contact gives lost facts back without their secrets, and a member supplies those. The member looked for such facts once after each restore, and only among the latest 64.

1. If its own attempt to give a fact back had just been refused, it looked while the fact was still missing. A contact then brought the fact, and no one looked again.
2. Since every fact has a receipt, a contact can give back more than 64. The older ones never got their secrets, and so led to no earlier epoch.

## The fix

A member keeps looking until one look has begun with every fact back at the cluster, and no restore has come during it. That last look covers all the facts.

## The tests

`a_fact_that_a_contact_gives_back_after_a_member_has_failed_to_gets_its_secrets` and `every_fact_that_a_contact_gave_back_gets_its_secrets_however_many_follow_it`,
in the simulator. Both fail without the fix.

## What it cost

After a restore, each device fetches its secrets of every fact once, at 512 facts a call.

## Facts that a member fetched late

A member can supply only the facts that it holds whole, and it was given the others' seals only for the latest 64. So the oldest of 70 stayed without its seals. A member device now gets them for every fact that is sealed to it
(`a_fact_that_a_contact_gave_back_gets_its_secrets_from_a_member_that_fetched_it_late`). That costs a device which is more than 64 facts behind about 1.2 KB more for each such fact and each other holder.
Secrets that no holder fetched before the loss exist nowhere.

## Attempts to break it

`a_member_that_crashes_while_it_supplies_secrets_goes_on_at_its_next_start` kills the member twice, at ten moments after its start. A device that was linked afterwards read the old messages each time.
