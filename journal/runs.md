# Python's `Run` and its executor

**Problem.** Training a forest took a user about 110 lines, among them a launcher. A first executor, built outside the product, made each call a set of one task,
polled for dead takers with 256 threads, and sent every array again with every call.

| Question | Chosen | Instead of |
|---|---|---|
| How does a call have one result? | It has a key in a map, which holds the number of attempts and then the outcome. Beginning, cancelling and finishing are each a `compare-and-set`. The queue only says what to look at, so every `put` can be repeated. | Outcomes in a queue: a worker that died between its `put` and its `confirm` would run the call again, and `cancel` could not be exact. |
| How does a driver carry on? | A key is the hash of the call's pickle, and its count among equal ones. A pickle that differs is merely run again. Failures are never reused. | Numbering the calls: a driver that submits in the order of completion would get other calls' results. |
| What does a worker cache? | The bytes, which each call unpickles afresh, with large arrays as read-only views. | The object: one call's change would reach the next, but only on that worker. |
| What bounds a launched fleet? | A semaphore, whose leases also count the live workers. | Counting launches, which a platform repeats and delays. |

A worker that never begins a call which took longer than its time left would be launched for ever if no worker had that time. So a new worker's refusal counts as an attempt.

## When there is no room

A passing `FULL` ended a run. Nobody can know whether room will come, so the run's own calls now wait three minutes, which outlasts a vanished client's results. Waiting alone was not enough:

- The run kept 64 MiB of delivered results, so under a smaller quota it would have waited for itself. It now keeps an eighth of the quota.
- Freeing data began with a write to its index, which a full group may refuse. It then removes the entry instead.
- A value that is larger than the quota could be stored between two checks of that, and block everything after it. It now fails at once, unless the client may not read quotas.
