# Four gaps in Python's standby, and a fix that was taken back

An independent test of the standby found that it hears of a grant only when the caller wakes, keeps a replaced token, is not told of
earlier leases when it is started again, and becomes the child of a process that adopts orphans.

The commit "Leave no Python lease without a standby" mends all but the zombies. With it, `test_interrupts.py` failed once at a load average of
about 100: in the variant `blocking parties`, a polled item was not found exactly once. The commit hands a lease out earlier, so it may be to
blame, and the failure was not traced. Its code was therefore taken back, and its tests are expected to fail.

The next step is to run that variant on starved cores, with and without the commit.
