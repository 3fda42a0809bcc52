# Finishing tiny tasks together

**Problem.** `batch=100` saved only the claims. Each task still waited for staging, the decision, applying and the set, so an empty one took 2 to 4 ms. Redis needs 0.5 ms for its two calls.

## Options

| Option | Why, or why not |
|---|---|
| Send each finish without waiting | It keeps a frame, a request and an answer for each task, in Python. A blocking client also has no thread that takes the answers. |
| Make the batch one attempt, with all its writes in a row | The writes of different tasks would take turns, one replicated step for each change of object. The limits on a task's size would apply to the batch. |
| **One call, which the node splits into ordinary attempts** | Chosen. They join one batch as if 100 workers had sent them, so commits, rivals, room and shapes need no new code, and the set no new method. |

Only the last was built. The call passes on no errors. It names the tasks that did not get through, and the client sends those again, in the end one by one, where each meets its own refusal.

It needs `overlap`, since without that a worker may rely on its last task's writes. A client cannot ask which version its cluster has, so a raised node marks the grant.
Trying the call and falling back would have held a first batch back on a cluster that cannot take it.

## Counter-examples, found on paper

| What happens | So |
|---|---|
| A tiny task is held back, and the next one waits for its write. | The thread that renews leases sends a copy. An attempt may be sent twice, so the threads need not agree. |
| Task 57 kills its worker. The set blames the lease's first task, so each further worker would get one task nearer. | Tasks that were behind a lapse must be announced, and a grant with such tasks is not marked. The killer costs 11 workers, as it does alone. |
| A renewal names a task that has finished, and a death then counts against that one. | Renewals name the running task first. |
| The worker leaves, breaks out of its loop or fails at a later task. | It sends what it has held back. |
| Java's `runAsync` recurses for each task whose stage is complete. | A call takes 128 tasks at most, which also bounds the stack. |

## Results

`python/bench/tasks.py tiny --batch 100` merges one number in each task, and checks the sum. Three nodes had four cores each, and 0.6.0 and the new build took turns.
Each figure is the median of three sets, in ms for a task, including the making of each client.

| Workers | `overlap` | 0.6.0 | Now |
|---|---|---|---|
| 3 | no | 4.6, 2.2, 2.1 | 2.6, 2.3, 2.3 |
| 3 | yes | 2.9, 2.1, 1.9 | **0.072, 0.063, 0.058** |
| 1 | yes | 6.9, 4.7, 3.8 | **0.16, 0.17, 0.16** |

The aim was 0.25. The host withheld CPU during the first run of 0.6.0. Without `overlap`, the new build may be up to a tenth slower, which I did not profile.
A batch still takes two trips, since the call carries no claim. That is one replicated step in five.

`TinyTaskStoriesTest` caught three planted faults: tasks behind a lapse are not announced, nothing is sent behind a long task, and a node marks grants before the raise.
