# Other traffic extends a command that waits for no transfer

**Found by** a model that tested limits.

**How it showed.** A send to a chat whose shard was down took 72 s with a timeout of 10 s, while the same home streamed texts of 1 kB to another chat. On a line with a round trip of 0.6 s, a contact who kept changing keys made it 21.5 s. Each showed in two runs of two, and 0.6.0 took 9 to 10 s.

**Likely cause.** `Uplink::note_answer` counts any queue as a transfer, and `Device::handle` extends every open command. By reading, `Extension` also adds up small answers, and takes their round trips for time spent on a transfer.

**Still open,** and it has no test.
