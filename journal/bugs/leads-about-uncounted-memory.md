# Leads about memory that is not counted

**Items copied for waiters.** `Lessor.serve` copies an item for each waiter without reserving room. Three nodes of 256 MiB were filled to 88% with 88 items of 1.1 MB. One client
leased them all and was killed while 88 receives waited. All 88 got an item, and no node died. That was one run. The copies are still not counted, so this does not prove them harmless.

**Merges into a full heap (C10).** Three nodes of 256 MiB were filled to 99%, and 48 clients merged 2 MiB each for 30 s, half of them into new keys. Of their calls, 316 were made and 228 got `FULL`.
None missed its deadline of 25 s, and the slowest took 11.5 s. So it did not repeat, in one run.

**Not tried:** junctions' sums of distinct keys, which are booked as their longest part, and a burst of tasks under a quota (D10).
