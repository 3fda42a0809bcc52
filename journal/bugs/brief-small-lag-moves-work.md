# A small lag of four seconds moved a node's work

**Found by** `SlowNodeStoriesTest.aSmallLagMovesNothingUnlessItLasts`, which began to fail at 05a240d3.

**How it showed.** A node that delayed three packets of ten by 20 ms stood aside within four seconds. The story failed on 13 of its seeds
from 1 to 20. That commit does not touch the judge of slow nodes, so the usual seed had probably passed by luck.

**Cause.** A bad period counted as the square of its lag over 12 ms. At this fault's 6 ms that needs twelve periods. But the lags that
were measured ran from 1 to 12 ms, and squaring favours the high ones. Six periods of 9, 10, 11, 7, 7 and 7 ms were enough.

**Fix.** A period whose lag is under 20 ms, and in which no trip was very late, counts as at most 0.35. So such a lag must last for nine
periods, however the timings fall. Lost packets make trips very late, and are found as soon as before. The story is unchanged, and passes on all 20 seeds.

**Cost.** A steady delay of 12 to 20 ms is found after 5.4 s, not 1.8 s.

**Tests.** That story, and `OwnScoreTest.aSmallLagMustLastNinePeriods`.
