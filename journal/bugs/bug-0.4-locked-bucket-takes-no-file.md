# A bucket with Object Lock took no file

**Found by** a model that tested assumptions about other systems.

**How it showed.** Every send was told that the store was out of reach.

**Cause.** S3 demands a checksum with each `PUT` there, and none was sent.

**Fix.** Each `PUT` carries its SHA-256.

**Test.** `a_store_that_demands_a_checksum_takes_a_piece` in `server/src/pieces/bucket.rs`. Garage accepts the header
too.

**Cost.** A header for each piece.
