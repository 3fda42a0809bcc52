# One small sparse merge-all took more than the disks could save

**Found by** the independent test of the core under shortage.

**How it showed.** With 300 MiB of disk free, a `merge-all` of 15 KB added 255 MiB. All three nodes exited at the next save, and again at every start.

**Cause.** A disk was found to be low only after the growth, and a call's growth was checked against the heap alone.

**Fix and cost.** They are those of [named workers' reads](named-reads-fill-low-disk.md).

**Test.** `SmallDisksStoriesTest.aBurstOfSparseMergesIsRefusedBeforeItOutgrowsTheDisk`.
