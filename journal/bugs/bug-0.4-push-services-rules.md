# Push services were not treated as their documents ask

Models that tested connectors and outside assumptions found these with mocks that enforce the documents' rules. No vendor's service has been tried. The tests are in the `push` crate.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| By Apple's rules, default settings woke no one. | The token had no `sub`. | It defaults to the service's own HTTPS address, and a refusal's log line names the setting. | `a_token_has_a_subject_by_default` |
| A node posted again 5 s after it was told to wait 600 s. | `Retry-After` was not read. | Attempts for that endpoint fail within the node until then, for an hour at most. | `nothing_is_posted_to_an_address_until_its_wait_is_over` |
| A clock that had been ahead left tokens refused long after it was corrected. | A token was kept until the clock passed its time of renewal. | It is also renewed if the clock is before its making. | `a_token_is_not_kept_once_the_clock_is_put_back` |
| A mention of someone else replaced a wake-up that the service held. | Both had one topic. | Mentions have none. | `a_mention_replaces_no_other_wakeup` |

A placeholder would not do as the contact: users of other libraries report that Apple refuses `localhost` and `.invalid` (web-push-libs/web-push, issue 947, for the former). A node does not know its front's address.

A pause is kept for one endpoint, since one subscriber's limit must not silence the rest. It is in one node's memory, so a new leader may post once more. A phone that was out of reach now gets every mention that its service has kept, where it used to get one.
