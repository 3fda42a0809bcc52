# A rerun was told that an acquire which had succeeded did not happen

**Found by** the independent test of the Java client, and the independent check of a record of both clients' requests.

**How it showed.** A replayed `tryAcquire` came back empty while the semaphore was busy. The rerun took the other branch, so work counted
twice, or saved its checkpoint elsewhere, so that every later run failed (rerun-wedged-by-try-acquire,
rerun-told-its-acquire-never-happened).

**Cause.** The failure of the `reacquire` that confirms a lease was handed on as the call's own settled outcome.

**Fix.** Any failed confirmation is an unknown outcome, and the call must be repeated.

**What else was considered.** Waiting on past the limit would keep more programs going, but a caller that gave a limit expects to hear by
then.

**Cost.** A rerun's `tryAcquire` may throw where the first run's did not.

**Tests.** `RerunsTest`, and the trace of a replayed acquire that cannot be confirmed.

**In Python.** The same rule: `test_reruns.py::test_a_rerun_is_not_told_that_an_acquire_which_succeeded_came_to_nothing`.

**Case.** `java/rerun-loses-try-acquire`.
