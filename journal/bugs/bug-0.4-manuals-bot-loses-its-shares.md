# The manual's bot could lose its recovery shares

**Found by** a model that built bots from the manual.

**How it showed.** Killed between its sign-up and its first print, the bot worked on and never printed its shares.

**Cause.** It left `Config::hold_shares` off, so the home erased the shares once their reply had left. It also dropped every warning.

**Fix.** It holds the shares, prints any that are held at each start, and only then calls `shares_shown`. It prints warnings. The library's default is unchanged, since a program that never calls `shares_shown` would keep its shares on the device for good.

**Test.** `manual_bot_killed_in_first_start` builds the bot from the manual, and holds it at that point with a full pipe. It is not among the project's own tests.
