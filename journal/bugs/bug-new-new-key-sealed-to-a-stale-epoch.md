# A returning device sealed a new key to a stale epoch

Ada had replaced her recovery shares while bob was away, and had not renewed their conversation's key. Bob came back and wrote. The store named her new epoch,
so he queued a key record and asked for her facts. Before they came, his catch-up brought the store's marker that the key was stale. A marker voids all that the
store has said, including the new epoch and the wait for its facts. The queued record then went ahead by the old roster, with his text right behind it.

The store refused both, so nothing wrong was saved or shown. But a node had seen a text that the replaced shares could open.

It was found by chance. Giving nodes cores changed the order of two answers in a story that had always passed.

A key record now asks the store again if a marker has come since. `a_returning_contact_seals_no_new_key_to_a_stale_epoch_in_whatever_order_its_answers_come`
plays 24 timings, and fails without that.
