# Two kills during starts made a sound node run without a group

**Found by** the independent test of memory and disks.

**How it showed.** Two nodes were each stopped twice while they replayed a slow entry, with a good start in between. Both then left that group out, and its calls hung. SIGTERM did as much as SIGKILL.

**Cause.** `FailedStarts` kept a death until the heap changed, and took any end of the process for one.

**Fix.** A death is forgotten unless the very next start dies at the same step. A process that is told to stop notes that from a shutdown hook, and its step is
not blamed. A full heap and a failure both end the process without hooks.

**That fix had not worked.** The hook and the node each opened the note, and opening it replaces the file, so the hook wrote to one that was gone.
The unit test shared one buffer, and the simulator has no hooks. We saw it only when we killed a real node twice during one entry, by watching its note,
and a clean restart did not bring the group back. A folder now opens its note once.

**What 0.5.0 left.** Two SIGKILLs in a row during one step still counted, since the kernel ends a process that is out of memory in the same way. In 0.4.0 that held until
a reboot, a new heap or the deletion of the note, and `status` advised a larger heap. Now the start after a clean stop tries again, and `status` says so.

| Also weighed | Verdict |
|---|---|
| Count only deaths that the JVM or the kernel puts down to memory | It rests on flags that an operator may replace, and on counters that other processes move. |
| Have the running node try again by itself | A truly fatal entry would then end its other groups again and again. |

**Cost.** After each clean stop, a folder that really ends every start dies twice more.

**Tests.** `FailedStartsTest`, `LeftOutGroupsTest` and `StartNoteTest.whatAnEarlierCallerWritesIsKeptToo`.

## In 0.6.0 a kill is told from a death (C11)

**Found by** the review of what the journal admits. On real nodes of 0.5.0, two SIGKILLs during a `merge-all` of 200,000 keys left its group out.

**Fix.** The first idea above was rejected for resting on flags and counters. That objection falls if they may only excuse a death, and never prove one.
A run writes the kernel's `oom_kill` count into `last-run`. The JVM empties that file as it runs out of heap and spoils it as it crashes, by commands in `node-jvm.options`,
and a halt deletes it. A step is excused only if the file and the count are both as they were. Without the flags, a shell or the count, no file is written and every death counts.
The commands learn the path from the environment, since those flags cannot be set in a running JVM and the launcher does not know the folder.

A death that is known to be of memory also says something when it never falls twice on one step. After two of them in a row while the folder is loaded, a start takes at most three quarters of what the last
had reached, and leaves out its largest groups for that. Each further death takes off another quarter. A clean stop, or a start that needed to leave nothing out, ends this.
We gave a real node `-XX:ObjectAlignmentInBytes=256`, so that 120,000 maps took far more than they were counted for. It died twice, and its third start served without four groups.

**Cost.** A killer in user space, such as `earlyoom`, passes for an operator. If it strikes at one entry every time, that group is no longer left out. The kernel's count is the whole machine's, so another process's
death can still make a kill count. Two kills just after starts that loaded over 1.4 times the limit count as before.

**Tests.** `LastRunTest` ends real JVMs in each way. `LeftOutGroupsTest.twoKillsAtOneEntryLeaveNothingOutForGood` and `aNodeThatNeverRunsOutOfMemoryTwiceAtOneEntryStartsWithLessData`.
