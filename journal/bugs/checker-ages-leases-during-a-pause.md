# The simulator's checker aged leases during a backup's pause

**Found by** the simulator's seed 1200021637, at c1c7d51f5. The fault was the checker's, not the product's.

**How it showed.** A `poll` found nothing while an item was still held for a take that had been given up, although the checker took that lease for expired.

**Cause.** Since b4af08d5d, a group's clock stands still during a backup's pause, as the manual says. `Receives` works out expiries from the log by itself, and still counted that time.

**Fix.** Each new pause in the log adds the longest pause, two seconds, to the leases that exist then. The check does not ask the product's clock. The same trace, with the same hash, then passes.

**Test.** `HistoryTest.andForAsLongAsABackupCanPauseItsGroup` also requires that the item is free a millisecond later.
