# A worker's cache kept too much between lives, and too little of a large value

**Found by** the independent test of the executor (`executor/warm-function-piles-up-shared-values` and `executor/large-shared-table-is-fetched-for-each-call`).

**How it showed.** With one shared value of 400 MB, a process that Lambda reuses held 2,427 MB in its sixth invocation. And each of four calls fetched all 1,320 MB of a value that had several arrays.

**Cause.** Each life's cache was part of a cycle, so it stayed until Python collected that. The cache also evicted single arrays, so a value's later ones pushed out its earlier ones.

**Fix.** A worker empties its cache when it leaves, and never evicts what the present call has read.

**Cost.** None is known. The call holds those arrays anyway.

**Test.** Both tests of `test_run_cache.py`.
