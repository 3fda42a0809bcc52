# A long pipeline hid a Redis client's close

**Found by** the independent test of earlier suspicions.

**How it showed.** A client pipelined 500 KB behind a `take` or `acquire` and closed. An item and a permit went to it 15 s later.

**Cause.** Behind a wait the node stopped reading at 16 KiB, and the end of the input comes behind the unread bytes.

**Fix.** Behind a take the node reads on while half of the commands' memory is free. A take that waits for three seconds while its
connection is not being read, or holds memory that others wait for, is withdrawn. Refusing every take with over 16 KiB behind it was
suggested, but a pipeline of 130 takes has that much.

**Cost.** A live client with over 24 MiB pipelined behind a waiting take gets `WITHDRAWN` and is closed.

**Tests.** `RedisTakesIT.aCloseIsSeenBehindALongPipeline` and `aTakeWithMoreBehindItThanTheNodeReadsIsWithdrawn`.

**Case.** `leads/redis-take-outlives-its-client`.
