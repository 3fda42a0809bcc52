# A generic call left a deployed wait behind

**Found by** the independent test of the clients.

**How it showed.** `muster call purse a draw 10 --timeout 1s` was run three times, and a later `pay 100` left 70. Both clients' `call` did
the same after a deadline, and `close` was then clean.

**Cause.** `call` took a method for a wait only if it was named `await`, `take` or `acquire`. That also missed `await-round` and the
waits of an allreduce, and it resumed a deployed `take` that does not wait.

**Fix.** The built-in waits are in one table for each language: `BuiltInMethods`, which the client, the command line, the Redis port and the
metrics read, and `effect.py`. The simulator's model keeps its own, as a check. Before an unnamed client's first generic call of a deployed
method, it reads `$waits METHOD` from the object, and it remembers the answer [for a second](client-misses-redeployed-blocking.md). The command line uses that read in place of `$range SLOT waits`,
which needed an exception in the rules for tokens. Reads are not logged, so there is no gate.

**What else was considered.** Asking only when a call is given up, or marking its result, costs nothing in the usual case. But calls are given
up when the cluster is out of reach, and `close` would then have to throw for calls that never wait, or be clean for ones that do.

**What is left.** A named client does not ask, since a question would reorder its calls,
and its waits belong to its rerun.

**Cost.** One more round trip for each method in each client, during which its concurrent calls can overtake that one.

**Tests.** Five traces in `docs/protocol-traces.txt`, from "a generic call asks whether a deployed method waits", which both clients run.
`DeployedWaitStoriesTest.aGenericCallThatWasGivenUpIsResumed` asks simulated nodes.
