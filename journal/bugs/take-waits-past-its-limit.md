# A take waited past its wait limit on an overfull node or far over a quota

**Found by** the fixer of [receives-pass-quota](receives-pass-quota.md), as its cost.

**How it showed.** A take with a limit of a second had no answer for as long as its queue's other leases lasted.

**Cause.** Such a request is put off, so it is in no line, and its group runs no limit. Its home sent it again with the whole limit each time.

**Fix.** Each copy of a request for a lease that has been put off carries what is left of its limit. With none left, the queue refuses it with `FULL`, under `LogRules.refusesOverdueLoans`.
`WAIT_LIMIT` would be a wrong answer: clients turn it into "no item", and a consumer would take a full queue for drained. Parking the request would take the memory that is lacking.

**Cost.** The answer comes up to two pauses after the limit, of at most a second each. A `poll` without a wait limit still waits for its turn until its deadline.
On an overfull node, a call that is over 128 behind its client's oldest is still put off, [as any is](waiting-takes-exhaust-full-node.md).

**Test.** `FullQueueStoriesTest.aTakeFarOverTheQuotaEndsAtItsWaitLimit`. On real nodes, a take with a limit of 3 s got `FULL` after 3.9 s.
