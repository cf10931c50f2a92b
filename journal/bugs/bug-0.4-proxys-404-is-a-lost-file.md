# A proxy's 404 made a whole file lost

**Found by** a model that tested assumptions about other systems.

**How it showed.** While the store restarted behind a proxy, readers were told that the file was lost.

**Cause.** Every 404 but `NoSuchBucket` counted as a missing object.

**Fix.** Only `NoSuchKey` does. The answer to a `HEAD` has no body, so a `GET` confirms its 404.

**Test.** `only_the_stores_own_word_shows_that_an_object_is_missing` in `server/src/pieces/bucket.rs`, and the tests
with Garage.

**Cost.** One more request for each object that is missing.
