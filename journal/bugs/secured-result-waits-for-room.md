# On a secured cluster, a result that could never fit waited three minutes

**Found by** the fix of `secured-run-denies-large-results.md`, whose cost it was (`keeper/secured-run-refuses-large-results` is of its family).

**How it showed.** With a quota of 2 MiB and no `storage=`, a call that returned 8 MiB failed with `FULL` only after the whole wait for room.

**Cause.** A worker's run token may ask for neither the quota nor the capacity.

**Fix.** The driver tells it. When the run's count of refusals has risen, the driver looks both limits up and stores them with that count. A refused worker believes only limits whose count includes its own refusal.

The first plan was to put the limits into the call's `Setting`. It was rejected by reading: a quota that rises after `submit` would then fail a result that fits, and the driver would have to ask at each `submit`.

**Cost.** A secured run's driver reads one counter each second. The refusal comes after a second or two, where an open cluster's comes at once. While other data keeps the namespace full, the driver cannot store the limits, and the result waits for room as any other does.

**Test.** `test_a_result_that_can_never_fit_is_refused_by_the_present_quota_and_without_the_wait_for_room` in `test_security.py`. It takes the place of an expected failure, and also raises the quota twice.
