# Replacing the shares dropped a pending policy

A model that tested accounts showed it on real processes.

## How it showed
`policy set --revoke 2` was pending. After `shares replace` it was no longer listed, and no one was told.

## The cause
New shares are written as a change of policy, so devices took the proposal for one that a later policy had overruled.

## The fix
Only a policy that comes without new shares overrules a proposal. After new shares it stays listed, and signing it asks for it afresh.

`a_pending_policy_outlasts_a_replacement_of_the_shares` shows it.

A model that checked this fix signed such a policy and then declined it. Its signature lived on in the fresh request, which has another id, and one more signature made the policy. A decline now turns down every waiting request for the same policy. `declining_a_policy_also_declines_the_request_that_was_made_afresh` shows it.

**Cost.** The first device has to sign again.
