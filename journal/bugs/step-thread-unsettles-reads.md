# A step made a rerun lose the results of unrelated reads

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A second thread's step came after the main thread's read in one run, and before it in the next. The rerun's read saw the
present, so both branches of an `if` counted. The same happened with one thread to a worker that 0.3.0 had begun.

**Cause.** Since the fix of rerun-reads-from-before-its-step, every step moved every later read, and in 0.3.0 none did.

**Fix.** A step moves only the reads of its own object, unless it waits, since a wait orders its caller behind changes to any object.

**Cost.** If the result of a step that does not wait tells a worker that another object is ready, and its rerun skips an earlier read of
that object, the rerun gets the earlier result, as in 0.3.0.

**Tests.** The trace "a step that does not wait leaves the reads of other objects in their places".

**What is left.** Another thread's step still moves a read if it waits, or is on the same object. So does any such step across the upgrade
from 0.3.0. One run reads and then steps, and the next steps and then reads: that is one read if a thread was early, and two if the rerun
skipped the first, and the calls are the same. Going by threads would not help, since a thread may have heard from another, and a pool runs
both on one. `NamedClientTest` has the expected failure.
