# The open bugs of the store at its limits

These were found by the independent tests of 0.7.0, and no fix has been tried yet. Each test states what should happen, and is expected to fail. Each was first run without that mark, to see that it fails for its bug's reason.

| Cases | Cause | Test |
|---|---|---|
| `brink/receive-many-exhausts-heaps`, `brink/first-leases-exhaust-heaps` | A queue's only loan passes however full the node is. | `KnownRoomBugsTest` |
| `brink/woken-node-ends-live-leases` | A node whose clock stood still carries out stale wills. | `KnownLeaseBugsTest` |
| `brink/known-starved-restart-lapses-leases`, and seed 3295001687 of 0.7.0 | A lease's clock runs while its renewal waits in line. | `KnownLeaseBugsTest` |
| A reset that takes over 200 ms, and wills for many objects | Both are constants. | `KnownLeaseBugsTest` |
| `brink/sized-descriptors-run-out`, `callers/pool-jobs-leave-connections` | Each client, and each copy of one, keeps connections for its wills. | `test_known_connections.py` |
| `voters/repair-drops-live-replica-first`, `voters/pause-beside-dead-node-shrinks-groups`, `voters/power-cut-in-refill-stops-five`, `suspects/status-advises-needless-salvage` | `Move`, `Suspicions`, `Recovery` and `Diagnosis` each count "enough" in their own way. | `KnownRepairBugsTest` |
| Four voters on the way to five, `replicas 3` beside a dead node, and two `safe-to-stop` at once | Each test gives its cause. | `KnownRepairBugsTest` |
| `voters/half-repaired-group-keeps-dead-node`, `suspects/equal-zones-give-one-a-majority` | The planner trusts a stored flag, and a shared machine costs more than a zone's majority. | `FiveReplicasTest` |
| `keeper/dead-groups-page-nobody` | The rule needs a surviving replica. | `AlertRulesIT` |
| `platforms/late-address-keeps-node-down` | A missing address counts as a mistake. | `LateAddressIT` |
| A start on a full disk, a namespace that cannot fit, and two sound deployed types | Each test gives its cause. | `CrashTest`, `OversizedRestoreIT`, `RulesTest` |

Two have no test yet. `limping/thin-lossy-node-keeps-its-work` needs real TCP on a thin link, and `brink/known-starved-merges-stall-their-map` needs work that takes time. The simulator has neither,
and a timed test on real processes would pass by luck now and then, which fails the build.

`suspects/old-client-counts-item-twice` is retired, since [version 8 refuses that client](clients-of-0.6.0-kept-their-faults.md).
