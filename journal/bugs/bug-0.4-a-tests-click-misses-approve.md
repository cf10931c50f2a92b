# A browser test's click on Approve did nothing

**Found by** CI on a very busy machine. "a lone survivor is told what to do" then failed once in 30 runs on six crowded cores.

**How it showed.** The page showed no progress and no error, as if nothing had been pressed.

**Likely cause.** The list of devices arrives above the form and moves it, which can fall between the press and the release. We did not catch it doing so.

**Fix.** Tests wait for the list, in `openDevices`. No assertion changed. The test then passed 60 runs of 60 on the same cores, which is too few to prove the cause.
