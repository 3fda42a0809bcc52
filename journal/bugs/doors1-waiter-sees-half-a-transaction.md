# A waiter was given a value from the middle of a Redis transaction

**Found by** the second independent test of the clients and connectors.

**How it showed.** A client waited for a value. A transaction set it to "default" and then to "final", and the waiter got "default".

**Cause.** Each command ran as an ordinary `set`, which wakes its waiters.

**Fix.** The waiters are woken when the transaction, or a command that stands alone, has ended.

**Cost.** None.

**Tests.** `RedisCallTest.aWaiterGetsOnlyWhatATransactionOrCommandLeaves`.
