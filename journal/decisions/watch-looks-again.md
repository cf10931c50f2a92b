# What `watch` waits for

## `offline` came late

With messages arriving as the cluster died, `watch` said `offline` after 10 s, not 2 s. Its timer was a branch of the loop that prints, and printing
can wait for the cluster. Giving each such wait a limit would have mended two places and left the next. So the timer now runs beside the printing, and
reads only the device's state and whether messages wait for the blocks. The printing side still says `online`, since only it knows that all is out.

## It could sleep for good

A tester once reported a `watch` that stayed stuck "after a block was settled or a removal finished", and no one repeated it. I looked for every
verdict that can change with no event from the device, since the loop woke only for events, and found two.

- While the settings are out of reach, the account's shard stands in. Where the two differ, or a removal is unchecked, the author's messages are set
  aside. That doubt ends when the settings answer or the check ends, and neither need cause an event. The messages then waited for the next push.
  This fits both halves of the report, but I can't show that it is what the tester saw.
- If the home's owner answered too late, the loop waited for "its next pulse", which a slow owner does not owe.

The reader now says whether it is unfinished, and the loop looks again each second while it is, or after a failure. Each case has a test on a model of the device.

## A deleted cache that came back

In five random stories a power cut undid the deletion of `cache/`, and a message was printed twice. The old cache had reserved less than the file `shown`
said, so the file was taken for damaged, and the old inbox was handed out again.

A random id in the vault would also reject a newer cache beside a vault that was put back, and that cache may hold the only copy of what a restore lost.
So caches are numbered, the vault keeps the highest number, and only a lower one is emptied. An existing home has none in either file, so it opens with no write.
