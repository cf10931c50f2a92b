# Commands blamed the cluster when their home changed hands

**Found by** a model that tested the clients.

**How it showed.** While other commands started and ended on the same home, `receipts` said `current: false`, and `device list`
warned that the cluster had not answered. That hit 49 of 400 commands on a sound cluster.

**Cause.** Each synced through the process that owned the home. That process ended, and the next question went to a device that had
just been opened and had yet to connect.

**Fix.** `receipts` asks the cluster whenever its sync has succeeded. `device list` and `device log` repeat a read that ended
quickly without the cluster's word. A similar warning of `download`, which was seen once, [was fixed later](bug-0.4-small-finds-that-were-seen-once.md#fixes-on-devices).

**Test.** `a_read_is_repeated_if_the_home_has_passed_to_a_device_that_has_yet_to_connect`, in `crates/app/src/account.rs`.
`receipts` was checked with the finder's script.

**Cost.** In an outage, those two commands may read again during their first second.
