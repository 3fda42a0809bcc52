# Calls changed each other's arrays

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/calls-spoil-each-others-arrays`.

**How it showed.** Eight calls each counted 1,000 rows into fresh zeros with `numpy.add.at`, and returned up to 4,000.

**Cause.** A worker gave every call the same cached memory, guarded only by NumPy's read-only flag, which much compiled code ignores.

**Fix.** Each call gets its own copy. From 16 MiB that is a private mapping, so only written pages are copied. Smaller data is copied outright, since
each mapping takes a descriptor.

**Cost.** 100 sums of a shared 20 MB array took 1.1 to 1.4 s, against 1.0 to 1.1 s before, in three alternating runs on a busy machine. Where Python
lacks `memfd_create`, the cache's large arrays are in the temporary folder.

**Tests.** `test_no_call_changes_what_another_gets` and `test_a_drawn_program_sees_what_it_sees_with_a_process_pool_and_joblibs_own_backend` in
`python/tests/test_run_calls.py`.
