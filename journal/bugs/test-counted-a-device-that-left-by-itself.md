# A test counted a device that had left by itself

**Found by** the simulator's tests with three lanes: `takeover::idle_standbys_take_over_in_turn_and_one_with_news_does_not_wait_for_that` saw 55 of 56 devices told that their standby had taken over.

**Cause.** The test assumed that no device's own ping falls into the freeze. One device had gone home late, so its ping did. After a second without an answer it pinged its standby and dialled another node. The dial won, and the device was current there before any standby's turn had come. No promise was broken.

**Fix.** The test now judges each device of the frozen node. It is told exactly once, or else it has pinged, has left that node and is current. No other device is told. The seed, limits and timing are unchanged, and so is the product. No second model has reviewed this change.
