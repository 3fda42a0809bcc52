# Testing that two releases can serve together

**Problem.** Until a cluster is raised, 0.7.0 must act as 0.6.0 does towards its peers and its disk. The simulator runs one build, so
it cannot see a change that lacks its switch. Nor could `OldLogsTest`, which compared only this build's digest of two states.

## What checks it

- **Digests.** The recording of format 6 keeps the release's own digest with each snapshot. The first plan was to compare snapshots' bytes, but
  replicas may write their items in any order, and the digest is a sum for that reason. `format-6.xz` is from 6ea61fd4, with two random logs,
  the seeds 4,6,11,18,21,26,33 and logs that begin with entries of 0.5.0. `format-7.xz` is from 1ed6fefe, with two random logs, the seeds 1,2,3,5,8,11,12,13,14,15
  and logs that begin with entries of 0.6.0. It has no call on a run's calls, which only the folders of format 7 hold.
- **The other direction.** This build's simulator runs at version 6, its entries are taken from the packets, and the old jar applies them.
- **Messages.** `version-6.txt` has 174 messages of 64 kinds, written by 0.6.0's jars. They come from thirty simulated runs, and from
  records filled with distinct numbers for kinds that are rare or mostly zeros. Each line has the names and values of its fields too,
  since a round trip keeps the bytes equal when two fields of one type change places.
- **Real processes.** The fault suite's rig can run each node on either release's jar.

| Option for messages | Why not |
|---|---|
| Equal packets from both simulators for one seed | Any change of timing, even in a client, would fail it. |
| A mixed simulator, with the old `Node` in a class loader | The simulator's checks reach into dozens of the node's classes. |
| Round trips alone | A dozen topics have no codec: nodes write and read them in the midst of their work. So `Version6Reader` spells those out, and must parse all that this build sends to its last byte. It misses two such fields of one type that change places. |

Audits come once a minute, and 0.6.0 has no setting for that. The rig therefore puts a copy of `NodeSettings`, whose `auditMillis`
returns 1,000, before each jar. A node's count of mismatches is lost when it restarts, so the rig also reads the logs.

## Planted changes

| Planted | Caught by |
|---|---|
| The switch `blamesOnlyAnnouncedTasks` also true for version 6 | 17 recorded logs, all 3 replays by the old jar, and the scenario `tasks` on real mixed nodes, whose digests differed within seconds |
| Two `long` fields of `Testimony` swapped | Both recorded testimonies, by their fields |
| One more byte after `SNAPSHOT_ACK` | The simulated cluster's packets |

## What it found

After the raise, 0.6.0's `status` and a joining node of 0.6.0 died with a stack trace on the map's new format. Nodes now refuse them
in words that name the release. Nothing else failed.

All of these ran on four cores of a busy machine:

| Run | Result |
|---|---|
| 25 scenarios of the fault suite on mixed clusters, at the short size with seed 1, shortly before the gate landed | All passed. |
| `own-type`, `tasks` and `grow-and-shrink` with seed 2, once deployed types and tasks had their switches | All passed. |
| One forest of 400 trees by levels, fitted in 123 s by 0.7.0's package, while all three nodes were replaced and the cluster was raised | It equalled one process's. |
| The three tests of `RollingUpgradeIT` and `InterruptedFinishIT`, and Python's, twice beside busy loops | All passed. Without the loops the former took 6 minutes one after the other, and the latter 80 s. |

The other 19 scenarios, and the full size, have not run on mixed clusters. Python's test trains many small forests back to back,
since the length of one cannot be tied to the upgrade's without timing.

## A driver and workers of different releases

A call and an outcome are tuples, and one more field would crash 0.6.0 with a `TypeError`, after which the run hangs. Both already hold
an opaque key of their sender's modules, so that key now begins with the release. A new worker refuses an old driver's call, and a new driver refuses
an old worker's outcome. The pickled call has the release as a fourth item, so an old worker fails before it runs the function.
A driver therefore reuses no result of another release.

## Kubernetes

With `Parallel` pod management, which founding needs, the controller deletes the next pod although another is down, and ignores the
disruption budget. The choice was between a script for `OnDelete` and a `preStop` hook under `RollingUpdate`. The hook also covers
evictions and a plain `kubectl apply`, but can only delay a stop. Its first form asked the node by the pod's name. In the test, one failed look-up ended the
hook, and the node stopped beside another that was starting. It now asks over loopback.

## The release's number

It reaches the jars' names and manifests, and `muster --version`. Raising it changed no byte that a node stores or sends.
