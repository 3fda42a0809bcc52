# The simulator missed that an allreduce had forgotten a late round

**Found by** seed 80043665 on a6c3c602, when it was checked with [today's record of shortages](loosened-allreduce-model.md).

**How it showed.** A right history was called not linearizable. Round 3 ended after the rounds up to 8 had been forgotten for want of room, and was forgotten at once.

**Cause.** `WatchedAllreduces` reported forgetting only when the highest forgotten round rose.

**Fix.** It reports every total that is let go for want of room, by the oldest that is still kept. Only the check was wrong.

**Test.** `LateRoundTest`.
