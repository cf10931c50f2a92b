# A forged leaving passes a group's post on

The model that [rebuilt groups](groups-on-the-device.md#what-is-weaker) listed it as a regression from 0.3.0. It is not fixed.

## How it shows
A store that lies shows a leaving that the only admin's removed device has signed. The next member then adds a reader. Under 0.3.0 the admin's own devices refused that leaving, although everyone else was fooled.

## The cause
A leaving that was lost and given back is on no chain, so no device asks a leaving for a proof.

## What we tried
We meant to put whatever an heir grants in doubt while the leaving has no proof. But an earlier member ends any doubt by building on it (G8), and the heir is such a member.
`limit_a_removed_device_and_an_earlier_member_cannot_seat_a_reader` shows the same three parties seating a reader with no leaving at all. So we did not build the check, which would have stopped honest groups after a restore and denied those three nothing.

Closing both would mean that no member can vouch. A group would then stop whenever a removed admin's chain was lost. [The threat model](../docs/security.md#stolen-keys-and-accomplices) names this coalition.
