# A forest by levels failed with `TOO_LARGE` on small heaps

**Found by** the tester of clients and connectors, in the case `u-clients-levels-pass-too-large-for-small-heaps`.

**How it showed.** A regression on 24 MB failed after some levels on empty nodes of 512 MiB.

**Cause.** A pass took up to 64 MiB whatever the cluster, while a task may take about a twelfth of its home's heap.

**Fix.** No call tells a client that bound, and it differs between nodes. So when a task is refused as too large, the driver halves the passes and grows the unfinished trees again, down to 4 MiB,
which the smallest heap takes. A pass's size does not change the model. Passes of 8 MiB everywhere would have been simpler, but would give every large forest eight times as many.
The cost is the work on up to 32 trees, at most four times in a fit, and only where the fit used to fail.

**Test.** `test_passes_shrink_until_small_heaps_take_them`, which gets `TOO_LARGE` without the fix.
