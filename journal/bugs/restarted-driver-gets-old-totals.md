# A restarted driver got the old input's totals

**Found by** the review of what the manual admits (A30), and shown in `suspects/restarted-driver-gets-old-totals`.

**How it showed.** The total was 4, where the mended input gave 400.

**Cause.** The set of tasks was done, and nothing said by whom or with what input.

**Fix.** A run's clients note in `run/sets` which driver began each set that has no `job`. A later driver's loop or wait is refused if any task is done, unless it has `reuse=True`.
An implicit `job` was not used, since it would shut out workers that have plain clients, and the sets of 0.7.0.

**Not seen.** A set that only 0.7.0 or plain clients have used has no note. Refusing those would refuse a set on which the present driver's outside workers had merely begun first.

**Cost.** One read for each handle's first loop, and one small entry for each set's name until the namespace goes.

**Test.** `test_run_surroundings.py::test_a_later_driver_is_refused_the_tasks_that_an_earlier_one_did`.
