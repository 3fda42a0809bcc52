# An upgrade put Redis pipelines after calls that they had come before, and lost tasks' writes

**Found by** the author of [the first fix](upgrade-loses-pipelined-writes.md) for such pipelines, who listed it as what was left.

**How it showed.** On three healthy nodes of 0.3.0, pipelines that read hashes of about 8 KiB raced single commands for 2,400 `SETNX` keys,
beside sets of tasks. After the upgrade, 294 keys had another winner, and 14 of the tasks' 24 counters had changed. No replicas differed.

**Cause.** 0.3.0 granted a pipeline's hold by an estimate of the heap that a replay lacks. The replay refused such a hold, and granted it
only when its `run` came. Calls that the lock had put off ran meanwhile. Some of them took numbers, and so later entries named tickets
that the replay had never given.

**Fix.** The replay learns a hold's outcome before it applies the hold. One was granted if a `run` follows it, or a `finish` in which its
commands count. At the first old hold, a start or a salvage reads the whole log on disk for those, in all groups together, since a split
can come between. A disk can end sooner than its group's log. So a hold with no known outcome waits for more committed entries, until
they include a split or an entry of this release, which a primary logs for that purpose. A hold that nothing shows granted goes by the
estimate, which errs on the large side. `DoubtfulHolds` and the late grant are gone.

With the fix, nothing changed in an upgrade, in a salvage, or in an upgrade with a node that had been killed in mid-load, in one run each.

**What else was considered.** Waiting alone needs no second reading. But nothing follows a refused hold, so the wait must have a bound, and
a pipeline that was held up for longer would be lost on every replica. Taking one replica's state at the boundary does not help, as all
of them replay alike. Remembering the refused holds takes less heap than remembering the granted ones, but then any hold that the reading
missed would count as granted, and nothing in the log would end its lock.

**What it left.** The estimate still decided the holds that had been refused, and those whose node died. The replay now
[looks for more traces](upgrade-replays-refused-hold-as-lock.md).

**Cost.** A start on such entries reads the log once more, and keeps up to 32 bytes for each granted hold until it has loaded. The entries
that wait take up to a sixteenth of the heap, shared among the groups. A replica that lacks a hold's end on its disk, and does not meet it
within its share, can differ from the majority until the audit replaces it.

**Tests.** `OldPipelinesTest` and `WaveTest.aCallThatAnOldHoldPutOffIsReplayedAfterIt`.
