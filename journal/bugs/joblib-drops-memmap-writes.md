# Writes to a memmap vanished

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/joblib-drops-memmap-writes`.

**How it showed.** Calls filled a `numpy.memmap`, as joblib's manual shows, and the driver found zeros.

**Cause.** Each call got a private, writable copy.

**Fix.** A call fails if it has changed its copy of shared memory, under joblib or the executor. Refusing every writable memmap would have broken the
programs that only read one. Other arrays are writable where `max_nbytes` and `mmap_mode` make them so under joblib's own backend.

**Cost.** A worker hashes a writable memmap before and after each call.

**Tests.** `test_a_write_to_a_memmap_is_refused_and_a_read_is_not` and `test_joblibs_arrays_are_writable_where_its_own_backends_are` in
`python/tests/test_run_calls.py`.
