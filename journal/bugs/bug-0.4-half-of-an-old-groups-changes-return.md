# A restore brought back half of an old group's changes

**Found by** a model that checked a record of requests against the promises. Under 0.3.0 someone was added to a group and left it, and a restore lost both. The admin had seen only the addition and repeated it, so she was back for good.

**Cause.** A device that had left repeated nothing, since it can't know who came or went afterwards. That covered its own leaving too.

**Fix.** It repeats its own leaving. **Test.** `someone_whose_old_stay_was_lost_leaves_again_when_its_addition_is_repeated`.

The random stories of released programs found at seed 51 that she still stayed if 0.3.0 had made the repeat, since any addition of her own ended her note. A repeat no longer does. The test is `a_lost_leaving_outlasts_an_old_programs_repeat_of_the_addition`.

**Cost.** If she had been added once more without her device seeing it, she is now out until an admin adds her again.

A lost removal and a lost return also ended with the person out, if a device saw only the removal. [Repeats now have an order](bug-0.4-old-restore-loses-a-leaving-and-return.md). The test is `an_old_return_outlasts_a_restore`.
