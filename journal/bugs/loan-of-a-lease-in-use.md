# A lease that was in use was lent to another worker's rerun

**Found by** the independent test of the clients' newest fixes. No release had it.

**How it showed.** Two workers were run again, and each rerun waited for the other's later lease. One got a lock of one permit 7 s before its user left. That user was the other's
first run, which was only slow, or another process that had been handed the lease.

**Cause.** [The search for circles of reruns](reruns-deadlock-on-later-leases.md) took any lease of an earlier run for unused.

**Fix.** That change is undone, since a hang is better than a lock that fails silently. [Within one semaphore](two-reruns-wait-for-each-others-leases.md), a lease is now lent to another worker only if it
has no time to live. So a program that gives its leases one, as 0.3.0's manual asked, never shares a permit with another worker.

**What is left.** A lease with no time to live is still lent within one semaphore, to a rerun whose own earlier run also holds permits there. Without that, both would wait for ever whenever the earlier runs had died.

**Cost.** Such reruns wait until a lease with a time to live has expired.

**Tests.** `LeaseReplayTest.aLeaseThatWillExpireIsNotLentToAnotherWorker`. `norIsAnyOtherWhoseRunIsStillAlive` is expected to fail.
