# A Slurm job that one of its partitions allowed was cancelled

**Found by** the independent test of platforms (`platforms/slurm-cancels-jobs-that-could-run`).

**How it showed.** With `--partition=long,short` and a time that only the busy `long` allows, the run failed after 6 s, saying that the job cannot start.

**Cause.** Slurm shows one partition's reason for waiting, and the launcher took it for final.

**Fix.** A reason that begins with `Partition` is final only for a job with one partition.

**Cost.** If none of several partitions allows a job, the run now waits and warns, where it used to fail.

**Test.** `test_a_job_that_another_of_its_partitions_may_allow_keeps_waiting` in `test_worker_lives.py`.
