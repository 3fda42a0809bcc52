# Two kills during starts made a sound node run without a group

**Found by** the independent test of memory and disks.

**How it showed.** Two nodes were each stopped twice while they replayed a slow entry, with a good start in between. Both then left that group out, and its calls hung. SIGTERM did as much as SIGKILL.

**Cause.** `FailedStarts` kept a death until the heap changed, and took any end of the process for one.

**Fix.** A death is forgotten unless the very next start dies at the same step. A process that is told to stop notes that from a shutdown hook, and its step is
not blamed. A full heap and a failure both end the process without hooks.

**What is left.** Two SIGKILLs in a row during one step still count, since the kernel ends a process that is out of memory in the same way.

**Cost.** A stop between two true deaths means one more death before the group is left out.

**Test.** `FailedStartsTest`.
