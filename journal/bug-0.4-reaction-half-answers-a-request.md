# A reaction answers a request for the cluster and for 0.4.0, but not for 0.5.0

**Found by** a model that tested the browser.

**How it showed.** After a reaction, a chat that was still a request woke the phone. And a chat that was answered with only a reaction under 0.4.0 stayed accepted in the updated home, while a new device called it, and that person's groups, requests.

**Cause.** Since 0.5.0 a reaction accepts nothing, so that it gives a stranger no profile. The store can't tell a reaction from a text, and a home of 0.4.0 has stored only that the chat was answered.

**What we weighed.** We took it that undoing the rule would send strangers the profile again, which was wrong. Muting such requests at the cluster would lose wake-ups once a device of 0.4.0 answers one. Having the store pass over entries that wake no one changes what a shard stores, and limits the users of bots that only react. A new device can't tell which release wrote a reaction, and clearing the old home's mark would turn accepted groups into requests. The way that is left for the second form is for the updated home to save its acceptances as settings.

**Fix.** [A reaction accepts a request again](bug-new-reaction-leaves-a-request-half-accepted.md), and sends no profile.

**Tests.** `a_request_wakes_no_one_after_a_reaction` and `a_reaction_under_0_4_0_answers_a_chat_on_every_device`.
