# One wait kept all of its client's later results

**Found by** the independent check of recorded requests against the promises, in `history/wait-makes-cluster-keep-results`.

**How it showed.** While one thread waited at a latch, 58 `put`s of 4 MiB to one key made the cluster `FULL`.

**Cause.** The floor was the only acknowledgement, and a wait holds it. Clients left an id by the count of its results, never by their bytes.

**Fix.** A `$receipt` lists the numbers that the floor has yet to pass, and is sent without waiting for it. The group frees those results, under `LogRules.freesResultsBesideWaits`. Each record stays, with `EXPIRED` as its result: without it a late copy would run, and lifting the floor past the wait would lose that wait's answer.

Smaller results and shared totals count too, once the floor holds up 16 KiB of one object's, or over 128 results in all.

**Cost.** Beside a long wait, a client that changes many objects in turn makes one more call for each result of 256 bytes or more.

**Tests.** `FreedResultsTest`, `GeneratedIdTest`, and `test_results_that_come_beside_a_wait`.
