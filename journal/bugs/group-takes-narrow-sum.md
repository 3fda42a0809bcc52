# A group cut the total of 8-bit integers to 8 bits

**Found by** the independent test of merges and rounds, as `sums/narrow-allreduce-wraps`.

**How it showed.** An allreduce of uint8 gave 144 for 200 + 200, if its sender had not widened the terms.

**Cause.** Only senders widened small integers, and a round counted carries only for int32 and int64.

**Fix.** A group refuses such a contribution with `BAD_ARGUMENT`, which fails its round (`LogRules.refusesNarrowSumsOfRounds`). Widening it there
would give one contribution two fingerprints. A map already refused a narrow sum that overflows.

**Tests.** `LiveAllreduceTest.anInvalidFirstContributionFailsItsRoundForAll`.
