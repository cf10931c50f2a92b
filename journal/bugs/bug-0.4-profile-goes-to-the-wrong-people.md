# A profile went to the wrong people, or stayed with them

**Found by** a model that tested the command line, and by reading the code.

**How it showed.** Any reaction accepted a request, and gave the stranger the profile. A picture could reach a blocked account that joined a group while it waited to be sent. A name that was removed stayed with someone who was out of the group then, even after a new chat with them.

**Cause.** Every entry of the account counted as writing. The members were checked before the send, and not as it was sealed. A blank profile was never sent to a conversation that had been told of no other.

**Fix.** A reaction sends no profile, although it [still accepts the request](bug-new-reaction-leaves-a-request-half-accepted.md). Refusing it would have broken bots that react to strangers. The device checks the members as it seals a picture, and the next sync sends the name alone. An account that has ever had a profile also sends a blank one.

**Test.** `a_reaction_accepts_a_request_but_sends_no_profile`, `no_picture_reaches_a_shunned_account_that_joins_while_it_waits` and `a_removed_profile_leaves_someone_who_was_away_once_they_share_any_chat`.

**Cost.** One quiet entry in each new chat of an account that has removed its profile. The store can't tell a reaction from a text, so one still lifts its limits on that stranger.
