# A node that lost 3% of its packets kept its work

**Found** while [slow nodes](../slow-nodes.md#other-degrees) were measured for 0.5.0.

**How it showed.** Six real nodes with 30 ms between them ran rounds of 120 workers. With 3% loss at one node, the median round took 547 and 582 ms against 286. That node stood aside after 22 s in one episode of 25 s, and never in the other.

**Cause.** Its neighbours' testimonies showed 12% of its trips late, against 1% of others', but by a mean of only 5 ms. Such a period weighs a sixth, and each period without a late trip took away a whole one.

**Fix.** `LastingLateness` sums, over the periods, by how much the node's share of late trips exceeds one and a half times the others'. A period adds at most 10 points, and 90 make the verdict.
A period in which the node was the busiest adds nothing. A few very late trips among otherwise slightly late ones now also make a bad period.

**What failed.** A first sum only marked periods as bad. It passed the stories, and found neither of two real episodes, since those periods still weighed a sixth.
A second counted them in full, but took points away while the node was excused as the busiest. It found one of two.

**On real nodes,** in one run at a load average of 80 to 100 on 32 cores:

| Fault | Stood aside | Median round, ms |
|---|---|---|
| None, for 60 s | nobody | 327 |
| 3% at one node; at another | after 14 s; after 15 s | 325; 352 |
| 1% at all, for 30 s | nobody | 658 |
| 1% at all, and 4% at one | that one, after 10 s | 733 |

Replayed from the logs of three runs, a sound node's sum was at most 21 of the 90. One had a minute in which a tenth of all trips were late.

**What is left.** Loss of 3% adds about ten points, so it is missed once the others are late for 10 to 14% of their trips. Comparing without the factor would find it, and blamed nobody in those logs either.
But those nodes shared one host, and on unequal hosts it would blame every weaker one. The new rule has not run on many machines.

**Tests.** `SlowNodeStoriesTest.soDoesOneAmongNodesThatAreAllALittleLateAtTimes` and `OwnScoreTest.lightLossCountsOnceItHasLasted`. `OwnScoreTest.lightLossCountsOnVeryBusyHostsToo` is expected to fail.
