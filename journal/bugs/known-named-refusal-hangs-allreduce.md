# A named party's call could never fit, and the others waited

**Found by** the independent check of a record of clients' requests.

**How it showed.** The named root of a broadcast sent 60 MB to heaps of 256 MiB and got `NO_ROOM`, as it always would. Nobody told the
others.

**Cause.** `NO_ROOM` failed no round, since the same call may succeed later.

**Fix.** A node that could never read the call fails the round, whoever sent it. That left calls which a node takes and no replica could ever hold,
such as a long sparse vector. So each replica's offer now includes its node's capacity, and each entry the least of those. A group that refuses a
named party fails the round if the call would not fit beside that round alone, which also covers an allgather whose values fit only one by one.
Older entries give no capacity, so they apply as before. Any other `NO_ROOM` leaves the round open, as the promise that a rerun can succeed requires.

**Cost.** The party cannot try the same round through a larger node, or after the heaps have been enlarged. Each entry and
acknowledgement is four or five bytes longer. A call that misses by less than what an empty node holds, or by under 8 KiB at the node that it is sent to, still
leaves the round open.

**Tests.** `AdmissionTest.soDoesANamedPartySinceItsRerunWouldBeRefusedToo`, `RoomTest.aNamedPartyWhoseVectorNoReplicaCouldEverHoldFailsItsRound`, and in
`MemoryStoriesTest` `aNamedPartyThatTheSmallestFollowerCouldNeverHoldFailsItsRound` and `namedPartiesWhoseValuesFitOnlyOneByOneFailTheirAllgather`.

**Case.** `record/known-named-refusal-hangs-allreduce`.
