# A reaction left a request half accepted

**Found by** a model that tested the browser and wake-ups. No release has this bug.

**How it showed.** After a reaction, a chat was still listed as a request, and yet woke the phone. If the reaction was made under 0.4.0, the updated device kept the chat accepted, while a new device called it and that person's groups requests.

**Cause.** [An earlier fix](bug-0.4-profile-goes-to-the-wrong-people.md) stopped devices from counting a reaction as an answer. The store, devices of 0.4.0 and the caches that 0.4.0 wrote all still counted it.

**Fix.** That part of the fix is undone, so a reaction accepts a request everywhere, as in 0.4.0. It still sends no profile. Teaching the store the other rule would not have reached what 0.4.0 has stored, or its devices.

**Tests.** `a_reaction_accepts_a_request_but_sends_no_profile`, `a_request_wakes_no_one_after_a_reaction` and `a_reaction_under_0_4_0_answers_a_chat_on_every_device`.

**Cost.** No one can react to a request without accepting it.
