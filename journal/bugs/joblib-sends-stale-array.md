# joblib's calls got a stale array

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/joblib-sends-stale-array`.

**How it showed.** While one `Parallel` was still being read, another got an array as it had been before a change in place.

**Cause.** The backend remembered arrays by their ids, and one backend serves all the `Parallel`s of a block. For the same reason, one's failure
cancelled the others' calls.

**Fix.** Arrays are known only by their contents, and each `Parallel` gets a backend of its own.

**What failed.** When only calls held their arguments, quick calls ended before the next was submitted, so their common array was sent again each
time. 100 calls on 20 MB took 18 to 23 s. A `Parallel` now holds its last batch's arrays.

**Cost.** Each batch hashes its arrays. Those 100 calls take 3.1 s, against 1.3 to 1.8 s before, in three alternating runs on a busy machine.

**Tests.** `test_overlapping_parallels_see_changed_arrays_and_fail_apart` in `python/tests/test_run_calls.py`.
