# A low disk refuses a large HDEL

**Found by** the independent test of the core's record. It is open, and 0.3.0 did not have it.

**How it shows.** With 60 MiB free on one node, an `HDEL` of 100,000 fields is refused. Smaller ones are served.

**Cause.** [Long calls are kept out of a low disk's log](refused-large-writes-fill-disk.md), whatever they do.

**Why it is left.** A delete is logged before it frees anything, and one that names absent fields frees nothing. Exempting it would let a burst of those fill the disk, which stops the node.
A fix needs the primary to count the bytes that it has logged against each replica's real free space. That has not been tried.

**Test.** `SmallDisksStoriesTest.soIsOneOfSeveralMegabytes` is expected to fail.
