# Closing a client dropped what its loop over tasks held

**Found by** the independent tests of the clients and of the ledger, as `callers/async-break-aborts-set`, `ledger/async-break-drops-finished-tasks` and `ledger/async-hand-back-aborts-set`.

**How it showed.** A Python worker broke out of `async for` and closed its client. Its finished tiny tasks were lost, and a set with one attempt was aborted for a task that it never entered.
A Java worker that handed a task back in `runAsync`, and closed its client, had up to 35 of 200 sets aborted.

**Cause.** In Python, asyncio runs a left generator's `finally` only later, and `Loop.close` hid the closed client's refusals. In Java, closing dropped the `release` and the last `finish-all` if they had not been written.

**Fix.** A Python client lists its open loops. `aclose`, `close` and the interpreter's exit first close each that is between two tasks, the last two on a spare connection, which needs no event loop.
Handing in may be repeated, so it does not matter whether asyncio's finalizer has begun it. Finished tasks that cannot be sent are logged.

In Java, those calls outlast `close`, which waits for them. That also covers a run that was cancelled or interrupted, for which completing the run's future later would do nothing.

**Cost.** In an outage, `close` can wait for up to a lease for each of those calls. A client that is closed in the middle of a task's body still looks like a dead worker.

**Tests.** `test_a_worker_that_leaves_between_tasks_and_ends_hands_in_all_that_it_holds` and `TasksTest.aClientThatClosesRightAfterARunHandsInAllThatItsWorkerHeld`.
