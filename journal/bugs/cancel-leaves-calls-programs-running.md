# A call's programs outlived its run

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/cancel-leaves-calls-programs-running`.

**How it showed.** After `cancel` or Ctrl-C, a program that a call had started ran on.

**Cause.** Only the worker was killed, and it has a session of its own.

**Fix.** The call is interrupted and has a second to unwind. Then the worker's whole process group is killed, also when the driver or the worker has
died.

**Cost.** A program that should outlive the run needs a session of its own.

**Tests.** `test_the_programs_that_a_call_started_end_with_its_worker` in `python/tests/test_run_drivers.py`.
