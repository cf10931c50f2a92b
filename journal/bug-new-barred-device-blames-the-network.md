# A barred device blames the network when it changes a group

## How it showed
An independent model tester found it, on real processes. On a barred device, `group leave` and `group remove` wait out their timeout, and exit 4 with "check the network". `send` names the bar at once.

## The cause
It has not been traced. A change of members seems to retry the bar as if it were an outage. Nothing is changed, so only the cause that is given is wrong.

## The fix
None has been tried yet.

## The test
`known_issue_a_barred_device_is_told_why_it_cannot_leave_a_group` is expected to fail.
