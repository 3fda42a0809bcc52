# A holder lost its lease because its resent renewals were too old

**Found by** the simulator, as seed 1200600065 on a commit that was not published.

**How it showed.** Long after the faults, four automatic renewals in a row ended with `EXPIRED`, and the lease ran out.

**Cause.** An idle client stamps a call with the time that it last heard, which was 3 s old. That seed's groups forget clients after 2 s. A node has a first copy stamped again, but cannot do that for a resent one,
and this holder opened a new connection at each renewal. Why it did so was not traced; one node was cordoned. The client then waited for its next renewal, which met the same.

Real groups forget after 120 s, a stamp is at most 5 s old, and a renewal is given up after 10 s. So real nodes should not meet this, and Python's clients were left as they are.

**Fix.** The Java client repeats such a renewal once, at once, as a new call. The refusal has brought it the present time. The seed then passed on its commit.

**Test.** `StaleRenewalsTest`.
