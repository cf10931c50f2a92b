# A reaction left a request half accepted

**Found by** a model that tested the browser and wake-ups. No release has this bug.

**How it showed.** After a reaction, a chat was still listed as a request, and yet woke the phone. If the reaction was made under 0.4.0, the updated device kept the chat accepted, while a new device called it and that person's groups requests.

**Cause.** [An earlier fix](bug-0.4-profile-goes-to-the-wrong-people.md) stopped devices from counting a reaction as an answer. The store, devices of 0.4.0 and the caches that 0.4.0 wrote all still counted it.

**What we weighed.** At first we left the bug open, in the belief that undoing that rule would send strangers the profile again. That was wrong. These ways of keeping the rule were not built.

| Option | Verdict |
|---|---|
| Mute such requests at the cluster. | It would lose wake-ups once a device of 0.4.0 answers one. |
| Have the store pass over entries that wake no one, since it can't tell a reaction from a text. | It changes what a shard stores, and limits the users of bots that only react. |
| Clear the old home's mark. | It would turn accepted groups into requests. |
| Have the updated home save its acceptances as settings, since a new device can't tell which release wrote a reaction. | It would mend only the disagreement, and not the wake-ups. |

**Fix.** That part of the earlier fix is undone, so a reaction accepts a request everywhere, as in 0.4.0. It still sends no profile. Teaching the store the other rule would not have reached what 0.4.0 has stored, or its devices.

**Tests.** `a_reaction_accepts_a_request_but_sends_no_profile`, `a_request_wakes_no_one_after_a_reaction` and `a_reaction_under_0_4_0_answers_a_chat_on_every_device`.

**Cost.** No one can react to a request without accepting it.
