# A late copy of a withdrawn acquire ran after a rerun had withdrawn too

**Found by** the simulator, in seed 110023136 on 1bcb7d91.

**How it showed.** Two runs of a named worker each waited for permits, gave up and closed with no warning. A copy from the first run then
arrived, nine seconds late. It waited, and was granted the permits, which nobody ever released. A `take` would have taken an item in the same way.

**Cause.** A withdrawal binds its run's attempts through the call's record. The rerun's call replaced that record, and its own withdrawal
bound only its own attempts.

**Fix.** When such a record is replaced, the client's state keeps the withdrawal, also in snapshots and through splits. Entries of earlier
releases do as they did. Neither client changes.

Numbering attempts across runs would need no state, but semaphores tell runs apart by those numbers.

**What is left.** A group keeps the last 64 for each named client. A copy that is later than that many more replaced withdrawals can still run.

**Cost.** Up to 1 KiB for such a client, and one more look-up for a named `take` or `acquire`.

**Test.** `WithdrawalsTest.aWithdrawalStillBindsItsAttemptAfterARerunHasWithdrawnToo`.
