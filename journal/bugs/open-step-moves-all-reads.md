# A step that waited in the background moved every read

**Found by** the independent test of the clients' fixes.

**How it showed.** A named worker's second thread waited for a value under a step key. Three changes later, the main thread read an unrelated
counter and branched on it. In the rerun the step had ended by then, the read saw the present, and both branches counted. 0.3.0 did not do this.

**Cause.** The fix of rerun-reads-from-before-retried-step gave reads other positions while a step was merely under way. How long that lasts
differs between a run and its rerun.

**Fix.** In both clients, whether a step has ended moves no read. [Steps and reads](../steps-and-reads.md) has the rule.

**Cost.** A worker that reads while its step is under way, and whose rerun skips that read, gets that result for its next equal read, as in 0.3.0.
The rerun's calls are the same whether it repeats the read or skips it and makes a later one, so its client cannot get both right.
`test_reruns.py` has the expected failure.

**Tests.** The trace "a step that is under way, given up or repeated moves no read past the next change".
