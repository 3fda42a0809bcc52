# An entry that only waited its turn was blamed for two power cuts

**Found by** the simulator, in seed 110005910 on 1bcb7d91.

**How it showed.** A node lost power twice just after it had started. Its third start left out a sound group, "because two starts died at
the same place in it", and the cluster stayed unhealthy.

**Cause.** A slow entry is applied by another thread, which all groups share. `FailedStarts` noted it from the hand-over until the node's thread
took the state back. That includes its wait behind other groups' entries, one of which may be the one that really ends each start.

**Fix.** The thread that applies the entry notes it, for just as long as that takes.

**What is left.** Two kills that both fall within the very applying of one entry still count. Nothing tells them from the kernel's
killing the process for its memory. We weighed forgetting the note at a reboot, but where every start is a new virtual machine, that would
remove the defence altogether.

**Cost.** An uncontended lock for each entry that a start replays.

**Test.** `LeftOutGroupsTest.anEntryThatOnlyWaitedForTheOtherThreadIsNotBlamedForTwoKills`.
