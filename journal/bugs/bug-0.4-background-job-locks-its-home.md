# A background job locked its home

**Found by** a model review.

**How it showed.** After `send --lines &`, every other command on that home failed at its timeout.

**Cause.** The system stops a background job that reads its terminal, and the job was running the device.

**Fix.** SIGTTIN and SIGTTOU are blocked while a home is open. The read then fails instead, and is repeated until the job is in the foreground. That also covers another program in the job's pipeline that uses the terminal.

**Test.** `a_background_job_that_wants_its_terminal_goes_on_serving_its_home`.

**Cost.** Such a job looks ten times a second, and prints even under `stty tostop`.
