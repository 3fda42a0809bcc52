# A thawed worker's take was `EXPIRED` within its hour

**Found by** the independent check of a record of both clients' requests, and the independent test of the Java client.

**How it showed.** A worker was frozen for 140 s, and another of its waits ended meanwhile (also frozen-take-forgotten-early).

**Cause.** A lapse kept the client by setting the time of its last call an hour ahead, and any later event set it back.

**Fix.** A lapse also moves the client's stamp ahead, and a stamp only rises.

**Cost.** Such a client is kept for the hour even if it returns.

**Tests.** `WithdrawalsTest.theEndOfAnotherWaitDoesNotShortenTheTimeForWhichALapsedTakeIsKept`.

**Case.** `record/thawed-take-is-not-made-again`.
