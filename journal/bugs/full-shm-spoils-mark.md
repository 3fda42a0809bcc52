# A moment of full shared memory left a mark that was refused until the next reboot

**Found by** the second independent test of the operator's tools.

**How it showed.** `/dev/shm` was full at a node's first start. Every later restart counted as a reboot, so beside a dead node it needed `trust-disk`.

**Cause.** The mark's file was created, its first byte could not be written, and an empty mark was refused from then on.

**Fix.** The byte is written whenever the node finds an empty mark of its own. It costs nothing.

**Test.** `RealFilesTest.aMarkThatFullMemoryLeftEmptyIsUsedOnceThereIsRoom`.
