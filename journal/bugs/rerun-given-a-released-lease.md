# A rerun was given a lease that its earlier run had released

**Found by** the simulator, in seed 130003058 on 1bcb7d91, with its work narrowed to semaphores.

**How it showed.** A worker had waited for a permit, got it and released it. Its rerun's `acquire` came during a failover, and returned that lease
although the semaphore did not hold it. So the rerun went on beside whoever had the permit, and its `renew` gave `false`.

**Cause.** A primary looks a resent call up in its state, without the log. A new primary's state can be far behind, and there the earlier run
was still waiting. The rerun's copy joined that wait. When the primary applied the old grant, the copy got a plain `OK`, where a recorded
lease is sent as `CONFIRM`.

**Fix.** A copy of a named call on a semaphore joins a wait only through the log. One that has joined already is still looked up. Other waits
need no such rule, since their records give just what their waking does.

Waiting with all look-ups until the primary has caught up would not be enough: a deposed primary's state is behind too, and it may lead again.

**Cost.** A waiting named `acquire` is logged once more at each failover or reconnection.

**Test.** `PermitStoriesTest.aRerunHoldsItsPermitThoughANewPrimaryStillHadTheEarlierRunWaiting`.
