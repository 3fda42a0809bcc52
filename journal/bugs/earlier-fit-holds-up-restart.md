# What a failed fit had left held up the next driver

**Found by** the independent test of a forest's machinery (`chores/storage-given-after-full-is-ignored`, `chores/restart-counts-its-own-bins-twice`, `chores/old-forest-keeps-new-drivers-workers`).

| How it showed | Cause | Fix |
|---|---|---|
| After `FULL ... give the run storage=`, the same script with `storage=` was refused again. | `Job._inherit` took over the earlier place, whatever the run's storage was now. | A run that has a storage inherits only a job that lies there, and ends any other. |
| A restarted driver got `FULL` for bins that were there already. | `Job.require_room` compared the whole need with the free room. | An inherited job counts what its namespace holds as room. |
| Workers that the user had started went on with the old forest, and the new one waited. | A worker looked only at its own job's map, which a driver with another job never touches. | It also looks at the run's latest driver, every five seconds. |

**Cost.** A driver with another `storage=` begins its forest again. An inherited job's first check of room also counts the user's own objects, so a shortage may show only later. Each worker makes one more read every five seconds.

**Tests.** `test_forest_restarts.py`.
