# A rerun waited for ever for its own later lease

**Found by** the simulator, and shown on real nodes by the independent check of a record of both clients' requests.

**How it showed.** A worker took and released the only permit, took it again, and was killed. Its rerun waited for the first lease.

**Cause.** A semaphore did not know who held a lease.

**Fix.** A lease has its holder's name and attempt. A rerun may use the permits of later leases that another run of that name holds, and
passes the line to do so. Both leases then count as held, so nobody else gets in.

**What else was considered.** Releasing the later lease would let a third party in before the rerun came to it. Going by the name alone
would let two threads of one rerun into a lock together.
Taking attempts within 2^20 of each other for one run's left one rerun in 2,048 waiting, which the generated programs found. So a rerun says
how many attempts it has made, and the chance is about one in 260,000. The next rerun then goes on.

**Cost.** Two runs at once can be inside different leases of one lock, as they could already be inside the same. The simulator's ledger
therefore counts, for each worker, the run that holds most.

**Tests.** `LeaseReplayTest` and `RerunsTest`.

**In Python.** The same rule. The programs of `test_generated_reruns.py` are killed while they hold leases that have no time to live.

**Case.** `record/known-rerun-waits-for-own-lease`.
