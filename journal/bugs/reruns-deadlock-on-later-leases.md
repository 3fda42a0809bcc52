# Reruns waited for each other's later leases in two semaphores

**Found by** the independent check of a record of both clients' requests.

**How it showed.** Two named workers took locks A and B one at a time, in opposite orders, and each was killed while it held its second.
Each rerun waited for ever for its first lock, which the other's dead run held.

**Cause.** A semaphore lent a dead run's permits only while that worker's rerun waited in the same semaphore, which is the fix of
two-reruns-wait-for-each-others-leases. It did not hear of a rerun that waited elsewhere.

**Fix.** When a rerun has waited for a second at a semaphore with a named holder, the node of its primary asks every group which reruns wait
there, and for whom (`RerunDeadlocks`). It keeps those that wait in a circle, and names them to its semaphore through the log. One of them may
then use the leases that the others have yet to come to. The lender's lease stays held, so no new `acquire` gets in, and the lender waits for
the borrower to leave. The loan leaves nothing behind, so a late copy or a failover needs no care.

A worker can carry a lease across a checkpoint, and its rerun then uses that lease without asking for it. So a lease notes its client's floor,
`reacquire` gives the rerun's, and a lease is lent only if they are equal.

**What else was considered.**

- Lending whenever the holder's rerun waits anywhere needs no search for circles. But an earlier run may be alive, and another worker would
  then be let into its lock where waiting would have done.
- Returning a lease that the earlier run has released without taking it again ends every such wait, but the rerun would repeat its work outside the lock.
- The clients could walk the groups, as for a fence. That would be written twice.

**Cost.** Such a node reads from each group in turn, and pauses for a second, for as long as the rerun waits. If all the workers of a circle are
run twice at once, their earlier runs no longer keep the others' later runs out, as was already so within one semaphore.

**What is left.** These circles last until a lease expires, by the code:

- One in which every lease that could be lent was taken under a step key by a worker that has saved a checkpoint. A step has no floor, so such a lease
  looks like one that was carried across the checkpoint. Nor does a forked or pickled Python client know its floor.
- One whose reruns poll with limits so short that they are never found waiting together.
- One that includes some other wait, as when a live worker holds A and makes a new `acquire` of B, which a dead run holds whose rerun waits for A. That one
  has no sound end: the rerun would be in A beside the live worker, or the live worker would see the half-done work under B.

**Tests.** `RerunDeadlockStoriesTest` and `test_reruns_get_past_each_others_later_leases_in_two_semaphores`.
`RerunDeadlockStoriesTest.stepsAfterACheckpointGetPastEachOtherToo` is expected to fail.
