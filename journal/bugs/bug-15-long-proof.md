# A past member's new device could not read a long group

## How it showed
Someone left a group. A device there wrote 120,100 more messages, and was replaced. The past member's new device then held none of that device's messages, and every `sync` exited 4.
A rebuilt or recovered device met the same, and so did a member who had left and come back.

## The cause
A reader who can't read the rest of a removed device's chain asks for its digests, up to the cut. They had to fit one answer, so the store denied a proof of over 120,000. A shorter one
could also take longer to read from a cold disk than a node waits.

## The fix
A proof comes in pages of 1,024 digests. The store can follow a chain only backwards, so the pages go from the cut towards the reader. Each names the entry before its first, and
the next must hash to that one. The store answers only for a place that holds that very entry of that device.

The reader keeps how far it has come in its cache. Otherwise a chain that takes longer than one `sync` would start again with each.

Pages from the reader forwards would have needed an index from a chain's numbers to places, for every entry, and no page could be checked before the last.

## Tests
`a_long_proof_comes_in_pages_that_end_only_at_that_devices_entries` in the store, and in the simulator `a_long_proof_comes_in_pages_and_goes_on_after_a_restart` and
`a_page_of_a_proof_that_does_not_lead_to_the_one_before_proves_nothing`. They use chains of a few pages.

## What it cost
A new field in the call and in its answer, and a table in the cache. A long proof takes a round trip for each page. A past member learns the place in the log of every 1,024th entry of the removed device.

## Attempts to break it
The case with 120,100 messages passes on real processes. The rest was only read: a page that makes no headway, a page of another chain, kept progress that names
another cut, and progress that a failed page leaves behind. Each is rejected or dropped.

In the simulator, two removed devices then had chains of 1,022 to 3,101 further messages, on both sides of each page's end. Every third answer failed, a node died, the reader was restarted, and the member
came back, or came back and left again. In all eight runs a new device and a rebuilt one read just what they should.
