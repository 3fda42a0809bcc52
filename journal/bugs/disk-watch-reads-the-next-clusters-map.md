# The simulator looked for a drained node's removal in the next cluster's map

**Found by** the simulator, in seed 400062075 on d3cae1ed.

**How it showed.** The run ended with "both processes of node 3 gave way".

**Cause.** Node 3 had a harmed disk and three processes, and was drained. The map had removed it by 35.54 s, and its processes rightly left
between 35.81 and 35.91 s. At 35.93 s the cluster was founded again. The watch on the disk, which looks every 100 ms, next looked at 35.94 s,
and read the new cluster's map, which had removed nobody.

**Fix.** The simulated cluster remembers which nodes had been removed when it is founded again. The watch goes on as before. Only the check was wrong.

**Tests.** `DiskLossesTest.aDrainedNodeMayLeaveJustBeforeTheClusterIsFoundedAgain` fails without the fix. `aNodeThatWasNeverRemovedMustKeepAProcess`
shows that the real fault is still caught, even just before a new founding.
