# A client's `delete` orphaned its own given-up wait

**Found by** the independent check of a record of both clients' requests.

**How it showed.** After an outage a barrier of two opened for one party, and items vanished behind a clean `close`. In
delete-revives-forgotten-take, a lapsed take came back to life after the delete.

**Cause.** A successful delete made the client forget its given-up waits, while their copies could still arrive in the new object.

**Fix.** The delete is held until those waits have been ended, by copies with a limit of 0, and answered. Nothing unanswered is forgotten.

**What else was considered.** A withdrawal only joins an arrival's wait. Keeping the calls without ordering them would leave an old item
looking like a new one.

**Cost.** Such a delete takes one more round trip. A group logs a copy with a limit of 0 that finds its call waiting.

**Tests.** `GivenUpWaitsTest`.

**In Python.** The same rule, which the traces of deletes show.

**Case.** `record/delete-overtakes-given-up-wait`.
