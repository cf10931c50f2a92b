# The first run at full size

## The question

Does a cluster that holds 2 million accounts and 8 million devices keep its promises and its goals for delay at the daily peak, through each fault?
And does a node's memory stay the same when its data grows tenfold?

One machine can't say. Three replicas of that population take about 440 GB, where ours has 70 GB free, and making it there would take over two hours.
Its 32 cores are also nearly full at the peak, with nothing left for a burst of 35,000 sends a second.
