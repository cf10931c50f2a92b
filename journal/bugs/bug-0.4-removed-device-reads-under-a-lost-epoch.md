# A removed device read a message under a lost epoch

**Found by** a model that checked the fixes to restores. No release had it.

**How it showed.** Ann removed her tablet, which was confirmed, and wrote in a group. `trust-disk` lost the removal and kept the message. The tablet rotated, Bob connected, and Ann's phone returned. The tablet then showed her message, in 2 of 4 runs of the finder's script.

**Cause,** from reading the code. Commit `64c85660`, which fixed [a group that a lost rotation stopped](bug-0.4-lost-rotation-stops-a-group.md), let members verify a key record whose epoch they lacked. A member holds an answer back only while the asker's *present* seat is at an unknown epoch. Once a new record seated the tablet's rotation, which looked safe, Bob answered its request for the earlier key. The same step let him seal a new key to that rotation, where he had waited before.

**Fix.** We undid that part of the commit. Such a record waits for its epoch again, so its key is not given out, and no later key is sealed or used.

We first looked for a guard that gives an account no key while one of its epochs is missing. It would have to cover answers, new records and sends, and end with a recovery that came after the lost epoch. Nothing that a member holds orders the two, and we found no small, sure rule. We did not build it.

**Test.** `a_device_whose_removal_is_lost_gets_no_later_key_by_rotating`, in the simulator.

**Cost.** A rotation that is lost for good stops a group again, as in 0.4.0.

**A lead, on paper only.** If another member wrote the record that seats the lost epoch, a third member verifies it without that epoch, and the guard on answers again ends with the next record. An altered device might get that key by asking. 0.4.0 has the same rule.
