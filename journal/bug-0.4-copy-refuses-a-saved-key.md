# A copy of a home refused a key that another had saved

**Found by** a model review, and shown on real processes by a model that tested accounts.

**How it showed.** A bot's machine lost its network, and a standby copy of its home saved a keyed text. The first machine repeated the send, and called it refused.

**Cause.** A device that had once caught up took itself to know all its keys. But only the store can say that no copy has used one since.

**Fix.** While the cluster is out of reach, a keyed send is unconfirmed, as it already was in a process that had just started. It is not queued. Once the store answers, it is settled as saved or refused.

[An earlier attempt](bug-new-two-copies-cross.md) was undone because four tests demanded the refusal at once, for P2. But that refusal is false in one of two runs that the device can't tell apart, and the manual already said "unconfirmed". Those tests now demand
"unconfirmed", then the refusal once the nodes are back, and that the text never appears. A send without a key is still refused at once.

**Test.** `a_key_that_another_running_copy_of_the_home_has_saved_is_not_refused`, which was a `limit_` test.

**Cost.** Beside a running `watch`, a keyed send in an outage exits 4 where it exited 3, and takes one more call afterwards.
