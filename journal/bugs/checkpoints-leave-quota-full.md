# Checkpoints did not free a quota

**Found by** the independent check of recorded requests against the promises, in `history/checkpoints-leave-quota-full`.

**How it showed.** A named worker that needed 8 MiB, and saved a checkpoint in every level, stuck on `NO_ROOM` under a quota of 24 MiB.

**Cause.** A group that the worker no longer called heard of its checkpoint only from `FloorSweep`, which ran only while the node was half full.

**Fix.** The sweep also covers namespaces that have quotas. Groups know only which are over theirs, and sweeping just those would still refuse the worker's call first. So a node asks the directory, while one of its groups holds 64 KiB of records in a namespace with named clients.

**Cost.** Such a node reads the directory twice a second.

**Tests.** `RedisTakeFaultsIT.aCheckpointFreesNumberedTakesWhichThenRunNowhere`, `FreedResultsTest`.
