# Two jobs could pass for one

**Found by** a reading of this journal, which admitted it.

**How it showed.** A set that was begun with `job="seed=31546"` took a worker with `job="seed=56726"`, and so mixed their results.

**Cause.** A job was known by 32 bits of its digest, which rode above the count of tasks.

**Fix.** Workers send the whole SHA-256, and the set keeps it. A set that 0.5.0 began has only the 32 bits, and goes on comparing those.

**Cost.** 34 bytes in each call of a worker that has a job, and 128 in its set.

**Tests.** `TaskStoriesTest.jobsWhoseDigestsBeginAlikeAreToldApart`.
