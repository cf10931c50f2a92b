# An account's devices once held messages for 30 s

**Found by** a model that tested the core.

**How it showed.** In one soak on a machine with a load of about 90, an account's five devices were not all current together for 30.6 s, which breaks promise P4. The account had just been added to an old group. Four devices held messages with `earlier_message` there and in five other chats. Nothing was lost, and it has not recurred.

**Likely cause.** It is unknown, and may be only the machine's load. The run had five nodes, two lanes, MinIO and seed 11.

**Still open,** and it has no test.
