# A worker began a task long after its limit

**Found by** the independent test of the clients and connectors, as `callers/task-begins-after-limit`.

**How it showed.** With `limit=3` and the nodes paused for 8 s, half of the workers began a task after more than 10 s.

**Cause.** Both clients looked at the clock before they announced a task to its set, and not after.

**Fix.** They look last, and give the task back, which counts as no attempt. It costs one more reading of the clock.

**Tests.** `test_no_task_begins_after_the_limit_however_long_its_announcement_takes`, and its twin in `TasksTest`.
