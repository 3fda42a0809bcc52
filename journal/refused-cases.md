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
