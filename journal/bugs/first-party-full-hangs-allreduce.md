# The first party of a new allreduce was refused, and the others waited

**Found by** the independent test of earlier suspicions.

**How it showed.** A namespace was over its quota for a moment. The first party got `FULL`, room was made, and the others waited for
ever.

**Cause.** A full group made no object to remember the refusal, on the guess that the others would be refused too.

**Fix.** The object is made from the reserve, as far as a small checkpoint may go.

**Cost.** Each such name keeps a few hundred bytes. Three sixteenths past a limit or a quota, nothing is made, and the others can still
wait.

**Tests.** `RoomTest.theVeryFirstPartyThatFindsNoRoomFailsTheRoundUnlessTheReserveIsSpent`.

**Case.** `leads/first-party-full-hangs-allreduce`.
