# The changelog lacked some upgrade steps

**Found by** the independent test of the user's jobs, which ran programs of 0.3.0.

**How it showed.** 6,000 steps took 2.8 MiB where they had taken 1.3, so their workers got `NO_ROOM` under a quota of 2 MiB. Four shell lines exited with other statuses.

**Cause.** Each follows from a fix that we keep. A step has a second record, by which its key is refused on another object. A command whose output was cut off
no longer exits with 0, a timeout is no longer stretched by a wait limit, a garbled argument is refused, and `call` takes `-h` for a word.

**Fix.** The programs do need a change, so the changelog names each, and the manual says what a step takes. No code changed, and there is no new test.

**Cost.** About 260 bytes more for each step, by those two figures.
