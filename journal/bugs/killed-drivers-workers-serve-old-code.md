# A killed driver's workers served later nights with old code

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/killed-drivers-workers-serve-old-code`.

**How it showed.** A driver that also had a forking pool got SIGTERM. Two nights later, 16 of 30 results came from its workers.

**Cause.** A worker waited for the end of a pipe that the driver's forked children had inherited, and it served any driver.

**Fix.** A local worker also watches who its parent is. A worker that a driver started, here or through `launch`, reads only that driver's queue, and
leaves when another opens the run.

**Cost.** A restarted driver launches its own workers, and calls that were under way begin again.

**Tests.** `test_workers_end_with_a_killed_driver_whose_forked_child_lives_on` and `test_a_launched_worker_serves_only_the_driver_that_launched_it` in
`python/tests/test_run_drivers.py`.
