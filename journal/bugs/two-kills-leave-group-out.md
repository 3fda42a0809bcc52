# Two kills during starts made a sound node run without a group

**Found by** the independent test of memory and disks.

**How it showed.** Two nodes were each stopped twice while they replayed a slow entry, with a good start in between. Both then left that group out, and its calls hung. SIGTERM did as much as SIGKILL.

**Cause.** `FailedStarts` kept a death until the heap changed, and took any end of the process for one.

**Fix.** A death is forgotten unless the very next start dies at the same step. A process that is told to stop notes that from a shutdown hook, and its step is
not blamed. A full heap and a failure both end the process without hooks.

**That fix had not worked.** The hook and the node each opened the note, and opening it replaces the file, so the hook wrote to one that was gone.
The unit test shared one buffer, and the simulator has no hooks. We saw it only when we killed a real node twice during one entry, by watching its note,
and a clean restart did not bring the group back. A folder now opens its note once.

**What is left.** Two SIGKILLs in a row during one step still count, since the kernel ends a process that is out of memory in the same way. In 0.4.0 that held until
a reboot, a new heap or the deletion of the note, and `status` advised a larger heap. Now the start after a clean stop tries again, and `status` says so.

| Also weighed | Verdict |
|---|---|
| Count only deaths that the JVM or the kernel puts down to memory | It rests on flags that an operator may replace, and on counters that other processes move. |
| Have the running node try again by itself | A truly fatal entry would then end its other groups again and again. |

**Cost.** After each clean stop, a folder that really ends every start dies twice more.

**Tests.** `FailedStartsTest`, `LeftOutGroupsTest` and `StartNoteTest.whatAnEarlierCallerWritesIsKeptToo`.
