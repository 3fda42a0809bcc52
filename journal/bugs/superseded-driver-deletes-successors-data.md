# A superseded driver deleted its successor's data

**Found by** the independent test of runs and forests, by reading.

**How it showed.** A driver that was paused in `close` went on to delete the states, calls and data of the driver that had opened the run meanwhile.

**Cause.** It checked that it was the latest, and then deleted objects that all drivers shared.

**Fix.** Each driver has its own arguments, shared data and queue, and each generation its own results. A driver clears only what no later one can
need. A forest's driver checks that it is the latest before it deletes the forest's passes.

**Cost.** A restarted driver sends its shared data again.

**Tests.** `test_a_driver_that_is_slow_to_close_deletes_nothing_of_its_successors` in `python/tests/test_run_drivers.py`.
