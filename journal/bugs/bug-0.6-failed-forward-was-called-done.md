# The page called a failed forward done

**Found by** a model that tried the page. A refused photo gave "Forwarded.", so deleting the original lost it.

**Cause.** The page took the first line that was no warning for the answer, and a file begins with progress.

**Fix.** `all` passes no progress on, for any caller, and `save` goes by the line that has a status.

**Test.** "a file whose forward is refused" in `truth.test.js`, which failed before the fix.
