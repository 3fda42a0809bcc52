# Totals over 48 MB were dropped again and again

**Found by** the independent test of earlier suspicions.

**How it showed.** Three `merge-all`s of 16 MB of widely spread float32 numbers ran to a deadline of 45 s.

**Cause.** The primary added them up, found the sum too large to log, and dropped it without a word. The parts were sent again, and met
again.

**Fix.** They are not added up if the sum could pass 34 MiB. The senders of a total that is still too large are told to send their parts
apart.

**Cost.** Those merges are each logged by themselves, which is slower.

**Tests.** `CombinedRunsTest.widelySpreadNumbersAreNotAddedUpToMoreThanCanBeLogged` and
`theSendersOfATotalThatIsTooLargeAreToldToComeApart`.

**Case.** `leads/large-totals-dropped-again-and-again`.
