# A full node refused a Redis transaction that only deleted

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** `MULTI`, `DEL`, `EXEC` got `FULL`.

**Cause.** Any transaction that wrote was refused, since one of its commands might be refused halfway.

**Fix.** A transaction is judged by what it can add. One that only deletes and shows little is a freeing call.

**Cost.** None.

**Tests.** `RedisCallTest.aFullNodeRunsATransactionThatAddsNothing`.

**Case.** `doors/full-node-refuses-deleting-transaction`.
