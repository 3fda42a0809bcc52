# A dead client's wait on a deployed type took for nobody

**Found by** comparing such a wait with a queue's `take`, while fixing [the generic call](timed-out-deployed-wait-stays.md).

**How it showed.** An unnamed client was killed in a `@Blocking` method, which ran for it at the next change, however much later. So did a
Redis client's whose node had died.

**Cause.** Only waits in queues and semaphores had [leases](known-dead-taker-loses-item.md).

**Fix.** Unnamed calls of deployed types have them too. Any call could serve such a wait, so all changes to its object are put off while it is
in doubt. Every deployed call is parked until it has been tried, so a lapse ends only one that is known to wait (`lapsesOnlyKnownWaits`).
An attempt that must wait leaves no trace, so to other clients a wait that lapses and is made again is one that came late.

**What is still open.** A relay renews a lease with a whole copy of the call every second, and an object may hold 256 MiB of waiting calls.
So a call with over 8 KiB of arguments has no lease. It would need a copy without arguments, which was not built.
`DeployedWaitStoriesTest.norDoesOneWithLongArguments` is expected to fail. A relay reports a missing client only for calls under 2 KiB, so
a longer one is in doubt only after three seconds. The gaps that a `take` has are here too. A type that was deployed to 0.1.0 as `tasks`
or `allreduce` has no leases.

**Cost.** Each waiting client costs its group one copy a second, which is not logged. A frozen waiter or a failover can hold up the object's
changes for about six seconds, even if the wait would only have watched.

**Tests.** `DeployedWaitStoriesTest`, in which five cases fail without the fix.
