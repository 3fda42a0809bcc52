# Two runs shared a counter through the Redis port

**Found by** the independent test of suspected wrong answers, as `suspects/redis-password-reaches-default-namespace` (A41).

**How it showed.** On a cluster with no credentials, two runs each gave their namespace's token as the password and counted once. They got 1 and 2, in the default namespace.

**Cause.** Without credentials every token gives an operator's role, and only a role chooses the port's namespace.

**Fix.** There a password must be a namespace's token or a run token, and it confines the connection to that namespace, as on a secured cluster. Any other is refused, as Redis refuses one when it has none.
The connection then has no role, so commands that were pipelined behind a refused `AUTH` do not reach the default namespace either.

**Cost.** A program that gave some other password to such a cluster must leave it out.

**Test.** `RedisPortIT.withoutCredentialsAPasswordChoosesItsNamespaceOrIsRefused`.
