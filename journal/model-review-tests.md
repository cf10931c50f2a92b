# Model review of the tests behind the promises

A model that had written none of them read every test in the tables of crossed changes and of faults in
[the promises](../docs/promises.md), against its row.

| Test | Finding | Now |
|---|---|---|
| Members that settle at once | It passed whether or not two rotations met. | It counts them. |
| Reconnect storm | It looked only at sign-ins in the first second, and at no messages or memory. | A new test, below. |
| Unknown content | Nothing showed that a placeholder could be read later. | The kept envelope is renumbered to a known version, and reads as text with every node down. The app's index is folded anew only when a release changes its prefix; no test covers that. |

The others check what their rows say.

In the storm, 200 simulated devices keep sending through two minutes with no node. Each tries to connect
12 times a minute, and at most 12 of them try in any 100 ms. The heap grows by 16 bytes a device during
the outage. Its peak on return is 20 KB a device above the calm level, nodes and simulator included. The
real nodes' socket buffers are not part of that.

## The store's id window

An earlier review changed the window test, whose 256 ids had shared one fingerprint, when it limited such
ids to six. The change is right: the old ids can no longer be saved, by design. The window's edges are
checked as before, and the new test repeats each of six colliding ids. It fails when ids are not compared
in full. It was looser in two ways, both now closed: it compared only the place in a repeat's answer, and
did not check that the refused seventh id left nothing behind.

## A test that passed by its seed
`a_removed_device_cannot_vouch_for_its_forgeries_from_another_account` began to fail after an unrelated
change, and on the code before that it showed the forged text in 12 seeds of 24. The first guess was a broken P7.
In those seeds the victim's gateway had answered from its shared copy of the facts, up to 500 ms old and without
the removal, while the test hid the cut. That is a store that forges and also withholds the removal, which
`docs/security.md` lists as a limit. The test now waits out the copy and runs four seeds. Forty pass, and it still
fails when the check that it is about is taken out. A second model read the change and accepted it.

## Two more changes to the simulator's checks
Each was read by a model that had not written it.

| Change | Verdict |
|---|---|
| `76ed7b1`: the check for gaps in a log allows the jump that a restore leaves | As strict. It allows one exact place, and only in the stories that begin with a restore. |
| `b17b058`: the thief matches keys to the new commitments | As strict. It tries every key that it finds against every roster that was ever stored. |

## Two scripts that depended on the order of calls
A model that had not written `38dc3b0` read it. One script now tears the very answer that it held back, which is what it meant to
do. The other syncs before it compares two devices, and still demands one grant. Both are as strict.

## The last changes before 0.2.0
Another model read the tests that had changed after `54c8ed6`. The black-box check was no softer. Two others were, and both were tightened.

| Test | How it had softened | Now |
|---|---|---|
| `a_link_ends_with_one_grant_whichever_answer_is_lost` | It allowed 33 s for every lost answer, and then asked for a status, which itself syncs. | It waits only while the device's local status is not current, and 30 s at most. |
| `only_lasting_load_lengthens_the_round` | A new step made the rate decay from 3,000 a second, not 100,000. | The steps are in the old order. |

No test would notice if the node's driver stopped telling the beat how long it had worked. Only the benchmark would.
