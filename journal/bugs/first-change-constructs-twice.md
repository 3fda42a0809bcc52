# A type with a slow constructor could not create objects

**Found by** the independent test of the last fixes. [Marking results that changed nothing](redeploy-gives-stale-answer.md) had caused it, and no release had it.

**How it showed.** With constructors of 110 to 180 ms, 14 of 15 first changes failed for running over 200 ms.

**Cause.** A first change constructs its object again, to compare states, and that counted as the call's time.

**Fix.** The second construction has its own 200 ms.

**Cost.** Such a call can take twice as long as the limit.

**Test.** It has none, since it would be a timed one. It was checked on real nodes.
