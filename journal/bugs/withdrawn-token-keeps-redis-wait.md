# A withdrawn token's Redis waits were handed new data

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** 30 s after a token's removal, its `take` and `await` got an item and a value that had been written since.

**Cause.** The port checked a token only as a command began.

**Fix.** A connection with a `MUSTER.CALL` under way is checked twice a second and closed, which withdraws a take. The token is checked
again as the result comes, and an item is then given back.

**Cost.** A timer for each waiting connection.

**Tests.** `RedisConnectionTest.aWithdrawnTokenEndsAWaitAndItsItemIsPutBack` and `aResultThatComesAfterItsTokenWasWithdrawnIsNotShown`.

**Case.** `doors/withdrawn-token-keeps-redis-wait`.
