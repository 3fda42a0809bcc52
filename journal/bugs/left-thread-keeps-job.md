# A thread that a call had left kept its worker's job running

**Found by** the independent test of the executor (`executor/left-thread-keeps-slurm-job`).

**How it showed.** The job went on after the run had closed. On a partition with room for one job, the next call never began.

**Cause.** Python waits for threads as it exits, and only local workers skipped that.

**Fix.** `python -m muster.worker` ends its process if such a thread is still alive two seconds after the worker has left. Ending at once, as local workers do, would also skip every library's exit handlers when no thread is left.

**Cost.** A thread that a call has left gets only those two seconds, and exit handlers are then skipped.

**Test.** `test_a_launched_worker_leaves_though_a_call_has_left_a_thread` in `test_worker_lives.py`.
