# An asyncio call that was cancelled and made again at once ran twice

**Found by** the independent test of the clients.

**How it showed.** After `task.cancel()`, the same call in the same step of the loop was not resumed. A named `add` counted twice, and a `take` waited for an item that its own client held.

**Cause.** A cancellation takes a step of the loop to reach its task. Only arrivals at barriers waited for that.

**Fix.** While another call is under way, so does any call that could be a repeat: a wait, a poll, and every call of a named client. Java's `cancel` reaches the engine in order with later calls.

**Cost.** Those calls are sent two steps of the loop later.

**Tests.** Two in `test_repeats_at_once.py`.
