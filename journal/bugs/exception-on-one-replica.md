# An exception on one replica became that replica's own result

**Found by** the independent test of replicas that differ. It was a step in [the loss after a
restore](restart-after-restore-loses-objects.md).

**How it showed.** A piece of a restore threw on the replicas that had restarted, and they went on as if the call had been refused.

**Cause.** Whatever an object's code throws became the call's result, on the assumption that every replica throws alike.

**Fix.** A group's state counts such exceptions, and the digest covers the count. A primary whose count most voters have not confirmed holds
all answers and reads, and logs an audit that compares only the counts. If it is confirmed, the answers go out. If it is outvoted, it is
replaced, and the next primary answers from its own record. A follower that threw cannot answer either, should it become the primary, and
the next audit replaces it.

**What else was considered.** Stopping the replica is simpler, but a call that throws everywhere would then stop its group at every replay.
If both followers throw and the primary does not, it has answered before they apply. It is then outvoted, and its copy is kept.

**Cost.** Each answer passes one more comparison. After an exception the answers wait for a tick and a trip, and so do the first answers of
each later primary of that group. With one voter down and the other two at odds, they wait until it returns.

**Tests.** `DifferingReplicasTest.anExceptionOnThePrimaryAloneIsNeverAnAnswer`, `aFollowerThatAloneHadAnExceptionNeverAnswersFromItsState`
and `anExceptionOnEveryReplicaIsTheCallsResult`.
