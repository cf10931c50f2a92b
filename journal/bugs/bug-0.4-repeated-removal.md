# A repeated removal overrode a vote back

A model that tested accounts found it, on real processes.

## How it showed
The owner voted back on one barred device. Three days later the thief repeated `device remove`, and that device was out.

## The cause
The store judged the repeat as if the thief had first lifted its bar. The answer had lasted only three days, so the dispute then closed.

## The fix
An answer lasts while its device is barred, and for three days after the bar is lifted.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `AnswerIsOverridden`, and not under those of version 5.

**Cost.** Declining a removal that was answered leaves the dispute open for three days.
