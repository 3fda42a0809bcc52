# The outside cases on 0.7.0

The project's outside cases are 388 scripts that start real nodes, each of which once showed a fault. Most had not run since the forest, the executor and version 7 were rewritten.
All of them ran at 1ed6fefe, each in a network namespace of its own, on 6 and then 15 shared cores of a machine whose load was mostly 70 to 200.

**356 passed at their first run, and none of the other 32 showed a wrong answer or a loss.**

| Why a case did not pass | Cases |
|---|---|
| It shows a documented limit | 3 |
| It could already not reach its trigger on 0.6.0 | 10 |
| It uses what 0.7.0 removed or changed on purpose | 8 |
| It needs another Python, or Lithops | 2 |
| The machine was too busy | 9 |

## By folder

| Folder | Passed | Failed | Did not measure |
|---|---|---|---|
| `clients` | 12 | 0 | 3 |
| `core` | 11 | 0 | 2 |
| `fleet` | 5 | 1 | 0 |
| `forests` | 14 | 1 | 3 |
| `history` | 10 | 1 | 1 |
| `kin` | 5 | 0 | 3 |
| `lakes` | 8 | 0 | 2 |
| `leads` | 17 | 2 | 1 |
| `loose` | 8 | 0 | 1 |
| `night` | 5 | 1 | 0 |
| `python` | 18 | 0 | 1 |
| `record` | 9 | 0 | 2 |
| `reruns` | 0 | 3 | 0 |
| `sets` | 9 | 0 | 2 |
| `upkeep` | 5 | 0 | 1 |
| `waves` | 5 | 0 | 1 |

Every case of the other folders passed: `answers` 12, `beside` 1, `bulk` 1, `doors` 15, `field` 17, `forms` 6, `groups` 4, `java` 13, `limping` 7, `losses` 10, `nightly` 3, `operating` 5, `operator` 10,
`outages` 6, `outside` 5, `placement` 4, `plain` 14, `ports` 10, `replicas` 5, `room` 6, `rounds` 5, `siblings` 6, `strain` 5, `sums` 5, `survival` 9, `tasks` 15, `user` 14 and `wide` 2.
`limping` and `night` judge times, and had no quiet machine. With one limping node, the median round took 0.89 to 1.13 times as long as before, against a limit of 1.3.

A pass is not always a proof. Ten of `plain`'s cases pass by a clear refusal, as they should. `ports/withdrawn-redis-take-loses-item-over-quota` and
`siblings/awaited-values-exhaust-heaps` are refused before their triggers, and the three cases with `no-room` and `doubles-call` in their names met no `NO_ROOM`.

## Documented limits

`leads/known-late-write-after-done`, `leads/known-stopped-in-turn-stays-stuck` and `history/step-waits-for-unrelated-group` fail as they did on 0.6.0.

## Cases that use what 0.7.0 changed

An adapted copy differs from its case only as the table says. No new test was needed.

| Case | Why | The project's test | Is it as strict? |
|---|---|---|---|
| `forests/restart-with-storage-redoes-everything` | It gives no `reuse=True`, so all 12 calls were made again. | `test_a_restart_with_storage_redoes_nothing` | It has the same trigger, two shared arrays in storage, but its driver raises where the case's is killed. A copy with `reuse=True` made no call again. |
| `lakes/one-read-error-discards-forest` | It refuses reads after 128 trees, when no file is read any more. | `test_a_read_or_write_that_fails_for_a_while_is_tried_again`, and the next test in `test_forest_front.py` | They cover every stage and compare the model, but patch the reader and use no S3. A copy had S3 answer 500 for 20 s from a shard's second read. The fit came through 14 refusals, with the same model. An earlier copy waited for a third read, which never came. |
| `kin/java-rerun-cannot-renew-its-item`, `kin/refused-confirm-gives-item-away`, `kin/rerun-of-released-step-gets-other-item`, `clients/dropped-receive-wedges-named-client` | A named client receives. | `test_a_named_client_holds_no_lease_and_its_refusal_changes_nothing` and `LeasesTest.aNamedClientHoldsNoLeaseAndItsRefusalUsesNoNumberOrKey` | Yes. Each fault needs a lease, and these try every call on leases through steps, chosen numbers and unrecorded views. |
| `clients/concurrent-receives-make-rerun-diverge` | The same | The same two | Yes. A copy with `take` also passes, in Python and Java. |
| `clients/lost-step-confirm-doubles-call` | The same | `test_a_steps_lost_confirm_leaves_a_numbered_call_in_doubt` | Yes. It reaches the fault by a `take`, against a scripted node, and checks the next call's number. |

## Cases that no longer reach their triggers

| Case | Why | The project's test |
|---|---|---|
| `history/known-redis-take-lost-when-node-dies` | An unnumbered `take` through the Redis port is refused. | `RedisTakeFaultsIT.throughAKillAnOrderlyStopAndADrain`, with 8 takers where the case has 32 |
| `leads/turned-back-redis-take-is-not-withdrawn` | The same | `RedisConnectionTest.aTakeThatTheNodeTurnedBackIsNotMadeAgainOnceItsClientHasClosed`. A copy with `receive` passes. |
| `loose/stop-resets-redis-takers-items` | The same, for `poll` | `RedisConnectionTest.aStoppingNodeDeliversItsLastReplyToAClientThatGoesOnSending`. A copy with numbered polls lost none of 1,800 items. |
| `core/two-disk-snapshots-after-reboot` | A call gets no answer before the case can judge. | `DiskSnapshotStoriesTest` and `test_a_client_that_has_seen_later_disks_is_refused` |
| `core/two-old-folders-after-moves` | Two nodes that move together need `trust-disk`. | `DiskSnapshotStoriesTest.twoFoldersLeftBehindServeNothingBesideAnEmptiedThird` |
| `record/known-expired-acquire-keeps-permit` | It gives a proxy's address without the cluster's id. | `PermitStoriesTest.aRepeatedRequestHoldsItsPermitThoughItsFirstGrantHasExpired` is the nearest. A copy with the id passes. |
| `record/known-dying-node-keeps-allreduce-refusal` | The root is not refused. | `MemoryStoriesTest.aPartyThatItsNodeTurnsAwayHearsSoOnlyOnceItsRoundHasFailed` |
| `sets/full-node-aborts-set` | Its sparse `merge-all` fits. | `StagingTest`'s `writesThatOutgrowTheirBytes` |
| `sets/resent-part-counts-wrongly` | No part is sent again. | `StagedRoomStoriesTest.aPartThatIsSentAgainThroughANodeWithAnotherHeapCountsOnce` |
| `upkeep/drain-onto-full-disk-never-ends` | The disk does not show as full. | `PlanForecastTest.theDisksOfThoseThatReceiveMustHaveRoomToo` |

`clients/java-repeat-said-not-to-happen` was on this list, and passed.

## Cases that need something else

- `python/signal-deadlocks-threads` needs Python 3.14. It passes on 3.14.8, through 9,232 signals.
- `lakes/lithops-recipe-is-refused` needs Lithops, which could not be installed. `test_the_recipe_for_lithops_names_every_parameter_as_its_releases_before_3_9_demand` runs the manual's line against a stand-in, so it is weaker.

## Cases that met a busy machine

The first plan was eight cases at once on six cores, on the guess that they mostly wait. They do not: a small case takes 15 to 25 processor-seconds, and `fleet`'s take hundreds.
Up to six of those, with up to 24 nodes each, then ran together. After that, a case began only while under two threads for each core were runnable, and the nodes had the cache of `muster tune`.

| Case | First run | Run for diagnosis |
|---|---|---|
| The three of `reruns`, `forests/wide-table-overflows-its-pass` and `forests/workers-import-from-current-folder` | Beside `fleet`, their clusters were not healthy within 60 s. | Each passed, in 10 to 18 s. |
| `forests/thread-worker-writes-into-other-run` | Beside `fleet`, its drivers ran out of time. | It passed in 16 s. |
| `fleet/large-allreduce-floods-its-primary` | One round of two ended within 120 s. No total was sent again, which is the fault that it looks for. | It passed, with rounds of 6.8 and 5.5 s. |
| `night/many-namespaces` | The slowest small call took 1.09 s, against a limit of 1. | Alternately on three busy cores, 0.7.0 took 0.22, 0.20 and 0.32 s, and 0.6.0 took 0.14, 0.14 and 1.06. |
| `waves/new-keys-stall-their-group` | Its yardstick did not end within 80 s. | Side by side, it passed on 0.7.0 and on 0.6.0. Their yardsticks took 37 and 36 processor-seconds. |

## After the later changes

At e484bfdc, 89 cases ran again, at a load of 100 to 280: all of `plain`, `lakes`, `nightly`, `forests`, `beside`, `field`, `kin` and `tasks`, with `outages/rolling-upgrade`,
`limping/lossy-link-slows-rounds` and `limping/restart-leaves-slow-rounds`. Of those, 81 passed. Six are named above, and the adapted copies of the two on forests and runs passed again. The other two did not measure:

| Case | First run | Run for diagnosis, at a load of about 100 |
|---|---|---|
| `plain/repeat-after-signal-counts-twice` | Only 26 signals came, and it needs 50. | None of 363 signals doubled a call. |
| `forests/queued-calls-block-their-own-run` | Its cluster was not healthy within 60 s. | It passed. |

At 8e481fe6, which changed only Python in the product, 28 ran once more and passed: 16 of `forests`, 8 of `lakes`, 2 of `nightly`, `plain/restart-reuses-stale-file` and `field/killed-drivers-workers-serve-old-code`.

## A lead that was not followed: starved nodes do more work

That yardstick is twelve tasks of 60,000 small merges each, which end together. It should cost the same however busy the machine is, but its first run used about 250 processor-seconds.
In twelve runs of a copy, which took thread dumps when it was slow, three at a time, it took from 14 s to over 80, and from 40 processor-seconds to over 120. Other calls of that map waited for up to 32 s.
Every run that took over 30 s had its logs read, and they showed primaries changing. In one, each of two nodes had under half a core. Pieces that are sent again after a change are the likely cost, but that is not shown.

With three clusters of each release on the same busy cores, none of the six ended its set within 80 s, and a small call missed its deadline of 120 s in two of each three. So 0.6.0 does the same.
Every set that ended had the right count in the word that the case checks.
