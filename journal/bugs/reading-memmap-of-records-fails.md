# Reading a memmap of padded records counted as a write

**Found by** the independent test of the fixes of runs, before any release had the bug.

**How it showed.** Calls that only read a transposed memmap of aligned records failed as having written to it.

**Cause.** The digests from before and after the call included padding, which `tobytes` leaves unset unless the array is contiguous.

**Fix.** Records are digested field by field.

**Tests.** `test_only_a_write_to_a_memmap_of_padded_records_fails` in `python/tests/test_run_calls.py`.
