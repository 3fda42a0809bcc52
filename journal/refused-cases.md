# Cases that the strict rules refuse

These scripts passed on 0.4.0, and do what is now refused. [cluster-id.md](cluster-id.md), [java-requests.md](java-requests.md),
[python-procedures.md](python-procedures.md), [leases.md](leases.md) and [disks-by-numbers.md](disks-by-numbers.md) name the others.

| Script | What it does | The project's test |
|---|---|---|
| `answers/rerun-skips-a-read` | Its rerun skips a recorded read. It passes with `unrecorded()`. | `test_a_rerun_may_skip_or_add_unrecorded_reads_of_what_it_changes` |
| `leads/added-read-sees-own-later-change` | Its rerun adds a recorded read. | `test_a_rerun_that_adds_a_read_is_refused_and_told_what_to_write` |
| `record/rerun-reads-from-before-its-step` | Its runs differ in their recorded reads. | `ReadsAroundStepsTest` |
| `record/rerun-runs-broken-chain-twice` | Its rerun skips a wait. | `JavaClientIT.aChainBreaksAtTheSameCallInEveryRun`, `RerunsTest` |
| `record/close-after-chain-throws-on-io-thread` | A chain holds a `take`. | `ChainTest.aMisuseInsideAChainSendsNoneOfIt` |
| `record/known-rerun-waits-for-own-lease`, `record/rerun-retakes-handed-over-permits` | A named client acquires. | `PermitStoriesTest.aNamedClientCannotAcquire` |
| `siblings/python-shared-client-passes-barrier-early` | An anonymous wait follows one that was given up. | `test_each_party_counts_once_in_each_round_and_passes_it_or_is_refused` |

Three still pass, but only because they are refused before they reach their trigger: `answers/rerun-holds-lost-permit` and
`record/rerun-told-its-acquire-never-happened` acquire under a name, and `siblings/awaited-values-exhaust-heaps` queues calls behind a wait.
That one passes with steps too.

## Cases that the data path keeps from their trigger

| Script | Why | The project's test |
|---|---|---|
| `sets/full-node-aborts-set` | Its sparse `merge-all` now fits. Its other two writes get `FULL`, and later succeed. | `StagingTest`'s `writesThatOutgrowTheirBytes` |
| `replicas/full-map-splits-replicas` | It fills a map by setting arrays of zeros, which now count as packed, so it never ends. It passes when it merges arrays of ones. | The nearest is `MapTest`'s limit of 2 GiB. |

Given the cluster's id, five of the six cases of tasks that use a proxy pass. `sets/resent-part-counts-wrongly` can no longer make a part be sent again.

## A new rule can empty a check that nobody touched

`salvage` now needs marks before most of a group's folders vouch for it. `RandomSalvageTest` gave it none, so it went on passing and never met
that verdict. It now salvages each set of folders with their marks and without.

## A whole run

The 231 cases outside `limping`, `placement` and the two on large tasks ran at 9e0ece2b, on 18 shared cores at a load of 40 to 170. Of those, 196 passed,
and 33 are named above or in the linked entries, or did not pass on 0.4.0 either. These are the other two, and those that failed in a second run of 60 at 4f760300:

| Script | What happened |
|---|---|
| `core/lagging-replica-pins-log` | It allows a starting node 8 s to say that it stays behind, which took 13. A copy that waits for that line passes. |
| `leads/task-told-full-after-its-writes` | It does not expect `FULL` as an unknown outcome, which a resent `finish` gets. In a traced copy, only changes of connection caused resends, and none of 240 refused tasks had written. |
| `operator/ttl-restarts-with-primary` | It first looks for the namespace after three restarts, and reports that time as the drop's. A copy with a watching thread saw the drop at 60.4 to 63.3 s in four runs, while the script said up to 115. |
| `survival/deployed-matrix` | A call with a deadline of 15 s followed the start of three nodes, when other cases' nodes took over 13 s to listen. |
| `replicas/upgrade-discards-sound-replicas` | No audit came within its 95 s. This was not traced. |
| `sets/live-worker-loses-next-task` | Its 5,000 writes in order took over 70 s, at a load of 115. |
| `operating/founders-blank-shown-as-down` | `status` printed nothing 15 s after the start of the only node with data, at a load of 135. |

Each of these also passed unchanged at 4f760300, five of them at a load of 20. In the second run, four cases at once at first had about three cores. Three of their clusters were not healthy within 60 s, and left no logs. Starvation is the likely cause, but is not shown.

With the client's check of addresses turned off, as the cluster's id would, six cases that use a proxy pass: those of `sets` but `resent-part-counts-wrongly`, both
of `tasks`, and `python/slow-tunnel-resends-for-ever`.
