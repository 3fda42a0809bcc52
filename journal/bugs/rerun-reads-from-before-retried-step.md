# A rerun read from before a step that an earlier run had to repeat

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A step's `set` found no room, and the worker read the map's size before it repeated the step. The rerun's step succeeded
at once, and its next read gave that old size.

**Cause.** A step moved later reads when it was begun, so a read that preceded its effect was recorded as following it.

**Fix.** While a step has been left without a recorded outcome (see open-step-moves-all-reads), the reads that it could alter have positions of their own.

**Cost.** Such a read gets its original result only if the step is also without an outcome at that place in the rerun.

**Tests.** The trace "a read of an object whose step has no outcome is not taken for one after that step".
