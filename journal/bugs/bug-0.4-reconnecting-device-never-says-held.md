# A device that kept reconnecting never said that a message was held

**Found by** a model that checked records of clients' requests.

**How it showed.** With one shard down, a message in a sound group waited for an earlier one on that shard. About half of all
`sync` runs ended with neither the message nor a `held` line.

**Cause.** The device tries another node every few seconds, and checks its logs on each connection. During the check the message
waits for another reason, and every change of reason began the two seconds before a report again. The first guess, an alarm
that was never set, was wrong.

**Fix.** A wait for an earlier message is reported two seconds after that entry began to wait for any reason. A report stands
until another replaces it, or its entry is released.

**Test.** `a_message_that_waits_is_reported_however_often_the_device_reconnects`, in `crates/sim/tests/chats/held.rs`.

**Cost.** When the reason changes, the old one is shown until the new one is ripe for a report.
