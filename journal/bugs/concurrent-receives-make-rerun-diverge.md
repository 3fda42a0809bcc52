# Concurrent receives made a faithful rerun diverge

**Found by** the independent test of the clients, in its case `clients/concurrent-receives-make-rerun-diverge`.

**How it showed.** Two jobs received items under step keys. They overlapped in the first run and not in the rerun, whose next numbered call got
`DIVERGED`.

**Cause.** A key entered that call's fingerprint only if no thread held an item at that instant.

**Fix.** A receive under a key takes all keys out of the next numbered call's fingerprint. To count them all would refuse a twin that had worked on an
item and then lost it to the other run.

**What failed.** The same rule was built for steps that another thread makes beside a loop over tasks. `RerunsTest` refused it: a rerun that added a
step before or after a loop was given a recorded read from before that step. So it was taken out, and that bug has
[a fix of its own](step-beside-a-loop-diverges.md).

**Cost.** A rerun that skips or adds a step beside such a receive is no longer refused. A rerun of a worker that received under keys in 0.5.0 gets
`DIVERGED` at the numbered call that followed.

**Tests.** `ReceivingRerunsTest`.

**Python's client** has the same fix, shown by `test_every_schedule_of_concurrent_jobs_gets_the_original_results` in `python/tests/test_places.py`.
