# Reruns wait for each other's later leases in two semaphores

**Found by** the independent check of a record of both clients' requests. It is open.

**How it shows.** Two named workers take locks A and B one at a time, in opposite orders, and each is killed while it holds its second.
Each rerun waits for ever for its first lock, which the other's dead run holds.

**Cause.** A semaphore lends a dead run's permits only while that worker's rerun waits in the same semaphore, which is the fix of
two-reruns-wait-for-each-others-leases. It does not hear of a rerun that waits elsewhere.

**What was tried.** Commit ff4f0691 found circles of waiting reruns across all groups, and let one use the leases that the others had yet to come to. It ended this wait, but
[let two workers hold one permit](loan-of-a-lease-in-use.md), and was undone.

**Why no fix is sound.** If one earlier run is alive and slow, the cluster has seen the very same calls, and the rerun must wait for that run's release. Only a time to live tells the two apart.

**Test.** `test_reruns_get_past_each_others_later_leases_in_two_semaphores` is expected to fail.
