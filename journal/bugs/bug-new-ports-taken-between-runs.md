# A stopped cluster's ports went to another test

## How it showed

CI found it, and refused a third submission for it. `dev_outlives_a_node_and_resumes_its_cluster` could not start its third `dev`:
"can't listen on 127.0.0.1:15426, which node.toml names: Address already in use". The test had passed every run before that.

## Cause

A local cluster claims its ports by holding the UDP ports of the same numbers, and the claim ends with its process. Between one `dev` and the next
nobody held it, so the cluster of another test could draw one of the six ports from the 6,000. Repeating the suite had not shown it: the chance is about one in a thousand for each port drawn in the gap.

The test could not close the gap either, since a claim had only one holder. For the same reason, a cluster that resumed while its claim was still held went on with no claim at all.

## Fix

A new claim still fails if anyone has the port. Once made, it can be joined by whoever holds the same cluster, so it passes from one holder to the next with no gap.
Both tests that resume a cluster hold its ports throughout. No assertion changed.

Four other ways to pick a port had a gap too, and now hold a claim: `free_addr` in the cluster tests, the stored fixtures' node, the lab's meeting address, and the black-box check's `free_ports`.
The last one also drew from the range of the `dev` beside it.

A `dev` that a person has stopped can still lose a port, to any program. It then says which, as above.

## Tests

`a_claim_passes_to_its_next_holder_with_no_gap` covers the claim. To make the chance a certainty, we ran the suites beside a script that acts as another cluster, and takes each port as soon as its claim ends.
Without the tests' claims, the refused test failed 3 of 3 times with CI's very message, and `a_local_cluster_resumes_without_a_node_that_the_operator_removed` 1 of 3.
With them, all 90 cluster tests and all 109 tests of the binary passed, while the script took 1,085 ports.

## Review

A model that did not write this change read it, and found the tests as strict: none lost an assertion, a limit or a step. A new claim is bound before it can be joined, so it still excludes every other.
The ranges of `dev` and of the check no longer meet, even for the second port of a pair. The suites were then repeated with the change, and no port was refused.

At `dcf8e11`, one small fix before `53d1cd1`, the suites of the command line, the server, the lab and the browser each passed 10 of 10 repeats, and so did `check restore` and `check mishaps`.
`check local` passed 9 of 10. The failure was a bug in `watch`, and with its fix that check passed 10 of 10. At a load average over 125, `check local` and `check restore` have broken their limit of 2 s.
