# A dead client's wait on a deployed type took for nobody

**Found by** comparing such a wait with a queue's `take`, while fixing [the generic call](timed-out-deployed-wait-stays.md).

**How it showed.** An unnamed client was killed in a `@Blocking` method, which ran for it at the next change, however much later. So did a
Redis client's whose node had died.

**Cause.** Only waits in queues and semaphores had [leases](known-dead-taker-loses-item.md).

**Fix.** Unnamed calls of deployed types have them too. Any call could serve such a wait, so all changes to its object are put off while it is
in doubt. Every deployed call is parked until it has been tried, so a lapse ends only one that is known to wait (`lapsesOnlyKnownWaits`).
An attempt that must wait leaves no trace, so to other clients a wait that lapses and is made again is one that came late.

**Long arguments.** A relay renewed a lease with a whole copy of the call every second, and an object may hold 256 MiB of waiting calls.
So at first a call with over 8 KiB of arguments had no lease, and the death of the client of one with 2 KiB went unreported for three seconds.
From 2 KiB on, the relay now leaves the arguments out, and the fingerprint stands for them. A doubt or a lapse never runs its call. A renewal
is the probe with which a member of a total asks for its record, so it cannot run either. If it finds none, the relay waits for its next whole copy to be due.
Only format 4's logs can have the lapse of a deployed call, so there is no gate.

**What is still open.** The gaps that a `take` has are here too. A type that was deployed to 0.1.0 as `tasks`
or `allreduce` has no leases.

**Cost.** Each waiting client costs its group one copy a second, which is not logged. A frozen waiter or a failover can hold up the object's
changes for about six seconds, even if the wait would only have watched.

**Tests.** `DeployedWaitStoriesTest`, in which five cases fail without the fix, and three more without the part for long arguments.
