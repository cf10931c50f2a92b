# Search, edits and unread counts under encryption at rest

The goal was to open a chat of 100,000 messages, and to search it, in under 100 ms each, from a
process that has just started, with nothing readable on the disk and no cost to sending or receiving.

| Option | Verdict |
|---|---|
| SQLite's full-text index | It stores the words. Rows are encrypted one by one, so it would have needed a whole-file cipher and its C dependencies. Not built. |
| An index of keyed word hashes | It leaks how often words repeat, can't match part of a word, and needs a word splitter for scripts without spaces. Not built. |
| Scan the client's history | One decryption per message. Printing 100,000 already stored messages that way (`sync`) took 0.90 s of user CPU, JSON included, against 0.26 s from pages (`history`). |
| Scan pages of 256 messages, each one encrypted row | Chosen. A search that matches nothing, and so reads everything, took 52 ms as a whole process; 19 ms for one that stops at 50 hits. |

The figures are from a 32-core machine under a load average of about 80, so they are upper bounds.
The scan is linear: a million messages would miss the goal for a word that never occurs.

The same pages hold edits, reactions and deletions. Each names its target by place in the
conversation as well as by id, and the place gives the page. So there is no table from ids to
messages, and no queue for marks that arrive early: they wait in the page where their target will
be. A page keeps each account's latest mark of each kind, and decides whose marks count when it is
read. That makes it a join, the same for any order and any repetition, which a property test checks.

Being a join also settled how processes share the index. Each folds the newest messages in memory,
and writes pages only when 256 have gathered, with a compare-and-swap on the cursor. Reading a page
that another process has taken further is harmless.

**A wrong guess.** Short message ids were to be the first eight digits. But devices choose rising
ids, which recipients can index cheaply, so the first digits are the time and a burst of messages
shares them. Short ids are the last eight.

**What it costs.** The text is stored twice, and the first look after a long catch-up pays for the
fold.
