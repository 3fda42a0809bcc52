# A run failed after the cluster's authority had been replaced

**Found by** the independent test of runs with outside libraries, in the case `field/run-fails-after-authority-is-replaced`.

**How it showed.** An operator replaced the authority by the manual's steps. The next worker that started trusted only the old one, and all the run's futures failed.

**Cause.** The certificates were copied into the workers' event once, as text.

**Fix.** Each worker's event has the certificates and the run token as they are then. A local worker is given the driver's file, so it also follows a change while it lives.

**Tests.** `test_a_runs_workers_follow_a_new_authority` in `python/tests/test_copies.py`.
