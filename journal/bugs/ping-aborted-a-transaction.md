# `PING` aborted a Redis transaction

**Found by** the independent test of the clients, as part of `clients-small-refusals`.

**How it showed.** redis-py's `pipeline().ping()` got `EXECABORT`, and so did `ECHO` and `SELECT 0` inside `MULTI`. Redis queues them.

**Cause.** A transaction is one call to a group, and took only commands on keys.

**Fix.** The node keeps those three, and puts its own replies between the group's. No log entry changes. Only a transaction that has one pays for a walk over its replies.

**Test.** `RedisConnectionTest.aTransactionAnswersPingEchoAndSelectInTheirPlaces`.
