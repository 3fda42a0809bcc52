# The repeat of a take that had its item was told WITHDRAWN

**Found by** the independent test of the fixes to the Redis port (`repeated-take-is-told-withdrawn`).

**How it showed.** A numbered take removed an item, and its repeats on half-closed connections got `WITHDRAWN`. A client that then went on to the next number lost the item.

**Cause.** The call was withdrawn before or during the search for its record.

**Fix.** The search is made and finished first. Where it cannot be (the node is leaving, the group is slow, or a namespace has yet to be looked up by name), the reply is still `WITHDRAWN`. For a numbered call that now always says that the outcome is unknown and that the same `SEQ` must be sent again, since another connection may also take an item after the search.

**Cost.** A withdrawal may take 1.5 seconds longer.

**Tests.** `RedisConnectionTest.theRepeatOfATakeGetsItsRecordThoughItsClientHasClosed` and `aWithdrawnTakeDoesNotDenyThatItsNumberHoldsAnItem`.
