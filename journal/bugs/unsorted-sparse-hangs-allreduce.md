# A malformed contribution left the other parties waiting

**Found by** the independent test of merges, barriers and allreduce.

**How it showed.** One party sent a sparse vector with unsorted indices and got `BAD_ARGUMENT`. The others waited for ever.

**Cause.** The allreduce caught only refusals. A fault in decoding became one only after it had left the object.

**Fix.** It fails the round like any other refusal.

**Cost.** None.

**Tests.** `RoomTest.aMalformedContributionFailsItsRoundExceptInOldEntries`.

**Case.** `rounds/unsorted-sparse-hangs-allreduce`.
