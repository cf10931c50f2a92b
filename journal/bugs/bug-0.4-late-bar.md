# A late bar became final within hours

A model that checked our fixes showed it on real processes.

## How it showed
A thief removed one device, barred the other 68 hours later, and repeated that command after six more. It was confirmed, with 66 hours left to wait.

## The cause
The store judged the repeat as if the bar had been lifted. The dispute's first three days were over, so it closed, and two devices were left.

## The fix
While a voter is out, lifting a bar leaves the dispute open until that bar's wait would have ended.

`a_bar_late_in_a_dispute_gets_its_whole_wait_even_if_it_is_lifted_and_set_again` plays it under both versions. The search missed it, since its owner must answer within three days of the thief's first act.

**Cost.** A device that is out can keep its vote for longer.
