# A forged leaving passes a group's post on

The model that [rebuilt groups](../decisions/groups-on-the-device.md#what-is-weaker) listed it as a regression from 0.3.0. It is not fixed.

## How it shows
A store that lies shows a leaving that the only admin's removed device has signed. The next member then adds a reader. Under 0.3.0 the admin's own devices refused that leaving, although everyone else was fooled.

## The cause
A leaving that was lost and given back is on no chain, so no device asks a leaving for a proof.

## What we tried
We put whatever an heir grants in doubt while a departure before its first act has no proof. Any earlier member could end that doubt, but not the heir. Both forms are in the history of `crates/group/src/trust.rs`, in the commits whose titles begin with "Try".

| Form | The forgery | Honest groups |
|---|---|---|
| Every device doubts. | It failed: no key was sealed to the heir's accomplice. | Three of the 564 stories of chats broke. In two, a member who had been away could not send. |
| Only the leaver's own devices doubt, as under 0.3.0. | It still fooled every other member. | An admin left, a restore lost that, she recovered her account, and the heir added her again. She could not send, and the heir was the only earlier member left. |

`an_admin_returns_and_sends_although_its_lost_leaving_came_back_after_a_recovery` keeps that last story. Her new device holds just what it would under the forgery.

Neither form denied the three parties anything. With each, `limit_a_removed_device_and_an_earlier_member_cannot_seat_a_reader` still showed them seating a reader with no leaving at all. So we took both out.
Closing that too would mean that no member can vouch. A group would then stop whenever a removed admin's chain was lost. [The threat model](../../docs/security.md#stolen-keys-and-accomplices) names this coalition.
