# A lossy node halted when another died

**Found by** an independent check of the promises on real processes, before the release. No answer was wrong.

**How it showed.** One of three nodes lost 4% of its packets, and a second was killed. Within a second the lossy one halted with an `ArithmeticException`, so one death stopped the whole cluster.

**Cause.** A node's lag is the mean of its neighbours' testimonies without the worst, so it needs two. Every way to a bad period had needed two as well, until [TCP's counts](../lost-packets.md) were added.
Those tell for several periods after a neighbour has gone. The simulator's random faults never made TCP count a loss, and mostly ended before nodes were warm enough to judge themselves. The stories with such losses had no death.

**Fix.** Fewer than two testimonies show no lag. That rule is now where they are pooled, and not with each caller.

**Cost.** None.

**Tests.** `OwnScoreTest.lostSegmentsCountWithTooFewTestimoniesToShowALag`. One seed in ten now has warm nodes and a lossy machine. All of 265 such seeds passed, and with the bug put back at least 16 of them failed by it. The seeds that once failed draw no such machine, and so tell the stories that they did.
