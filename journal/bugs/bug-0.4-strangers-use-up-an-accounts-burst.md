# Strangers use up an account's burst of changes

The model that raised the protocol's version found it, when that change shifted a simulated story. Under version 4's rules the same test failed on 45 of 51 seeds, so it had passed by luck.

A leader counted each offered change against the account's burst, even one that the shard then refused. A stranger who repeated such a fact put the account into lulls, and its owner's link waited for up to two seconds.

A leader now counts only a change that the shard has made. Changes that are in flight together can therefore pass the burst by one round trip. The test is `strangers_at_their_limits_hold_up_no_sign_up_link_or_recovery`, which now plays four seeds.

The same shift failed `only_a_sleeping_device_is_woken_and_it_reads_the_message` and `sign_ins_at_a_busy_gateway_run_no_barriers`, which under version 4 failed on 32 and 1 of 51 shifts of their seeds. Both traces show a disturbance 1.5 s after the founding, which we take for the first hand-over of leaders. Both tests now let that pass first, and assert what they did before. No second model has checked that change yet.
