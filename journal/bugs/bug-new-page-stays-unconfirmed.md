# The page called a refused message unconfirmed for ever

## How it showed

An independent model tester found it through the page's API. One try got no answer, the sender was removed from the group, and the next try was refused for good.
The page said "It is tried until that is known" from then on, although nothing was tried.

## Cause

Once a message was in doubt, only saving it ended that. A final refusal stopped the tries and left the doubt.

## Fix

A conversation's own final refusal ends the doubt, since it knows of every earlier try. Any other failure leaves the message in doubt and goes on trying it. So a message that is in doubt is tried although its recipient has since been blocked.

## Tests

`only_the_conversations_own_final_refusal_ends_a_doubt`. The tester's script passes.
