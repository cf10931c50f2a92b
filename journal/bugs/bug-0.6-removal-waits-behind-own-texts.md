# A removal waits behind the device's own stream of texts

**Found by** a model that tested limits.

**How it showed.** While the home streamed texts of 1 kB, `device remove` took 11.5 s on 240 kbit/s and 26 s on 64 kbit/s. It fails there in 0.6.0.

**Likely cause.** Short calls may put 48 KiB (`SHORT_ROOM_BYTES`) on the line, and each of the removal's calls waits behind that. This was not traced.

**Still open,** and it has no test.
