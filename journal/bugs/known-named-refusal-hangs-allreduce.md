# A named party's call could never fit, and the others waited

**Found by** the independent check of a record of clients' requests.

**How it showed.** The named root of a broadcast sent 60 MB to heaps of 256 MiB and got `NO_ROOM`, as it always would. Nobody told the
others.

**Cause.** `NO_ROOM` failed no round, since the same call may succeed later.

**Fix.** A node that could never read the call fails the round, whoever sent it. Any other `NO_ROOM` leaves the round open, as the
promise that a rerun can succeed requires.

**Cost.** The party cannot try the same round through a larger node. A group does not know the size of its heaps, so a call that its
node takes and no replica ever could, such as a long sparse vector, still leaves the round open.

**Tests.** `AdmissionTest.soDoesANamedPartySinceItsRerunWouldBeRefusedToo`.

**Case.** `record/known-named-refusal-hangs-allreduce`.
