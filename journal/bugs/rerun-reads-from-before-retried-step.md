# A rerun read from before a step that an earlier run had to repeat

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A step's `set` found no room, and the worker read the map's size before it repeated the step. The rerun's step succeeded
at once, and its next read gave that old size.

**Cause.** A step moved later reads when it was begun, so a read that preceded its effect was recorded as following it.

**What was tried.** While a step had no recorded outcome, the reads that it could alter had positions of their own. That fixed this program, but caused
open-step-moves-all-reads and given-up-step-moves-reads, which 0.3.0 did not have, so it was undone.

**Why it is open.** The rerun's calls are also those of a program that reads whether or not its step failed, and that one needs the old size. The
rerun that repeats its reads wins, as in 0.3.0. [Steps and reads](../steps-and-reads.md) has the proof and the numbers. A worker can make the read
between its tries with `read`, which is not recorded.

**Tests.** `ReadsAroundStepsTest.aReadBeforeTheRepeatOfAStepMayBeSkipped` is expected to fail.
