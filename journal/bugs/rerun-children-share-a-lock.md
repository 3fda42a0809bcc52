# Two child processes of one rerun were inside a lock together

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A named Python worker gave its client to a process pool, whose children took a lock under step keys. In the rerun they
came in the other order, and both held the only permit.

**Cause.** A rerun may use the permits of another run's later leases, and runs are told apart by where their attempts begin. Each forked or
pickled copy drew a beginning of its own.

**Fix.** A copy counts on from its original's attempts.

**Cost.** A child that replaces a killed one of the same run waits for that one's later lease, as in 0.3.0, unless it has a time to live.

**What is left.** By the code, a copy that has made 16,384 more takes and acquires than another still looks like another run to it.

**Tests.** `test_the_copies_of_one_rerun_keep_each_other_out_of_a_lock`.
