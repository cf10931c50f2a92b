# A name is pinned to the group that it has led to

A send by name went to the older of two groups, when the newer one's shard was down and the note about it had never been saved.

| Option | Why it lost or won |
|---|---|
| The first message in a namesake waits for its note. | The own chat's shard would stop sends to another chat. |
| Refuse every name while any of the account's shards is down. | One chat's shard would stop all sends by name. |
| Pin a name whenever a sync finds one group of that name. | The user has then never meant that group by that name, and the text still goes astray. |
| Pin a name when a command writes by it. | Chosen. In an outage a name leads where it has led on this device, or is refused. |

An account in its first epoch has had no other device, so no one can have seen a namesake that this one lacks. It needs no pin.
The pins are in the cache. Losing them only makes the device refuse.

What is left: a device that has used the name for the older group goes on doing so in such an outage. A program on the library alone has no pins. None of the options was timed.
