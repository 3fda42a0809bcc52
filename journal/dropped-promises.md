# Promises that the manual had dropped

The manual was shortened for 0.5.0. A comparison with 0.4.0's found promises that had gone without a word in the changelog (Q), and pages that contradicted each
other (Z). Each promise is back in the manual, and the table gives its test. Tests with a star are new.

## The promises

| Id | Promise | Test |
|---|---|---|
| Q3 | Another version is refused, naming both. | `UnrulyClientsIT.otherVersionsAreToldWhatToUpgrade`, which now checks both |
| | A later folder or backup is refused unchanged. | `FormatTest.aNewerFormatIsRefusedAndNothingIsChanged`, `BackupFileTest.aLaterReleasesBackupIsRefusedAndLeftUnchanged`* |
| Q11 | A node refuses calls before its heap runs out. | `FullHeapsIT.everyNodeOutlivesThemAndStartsAgainWithTheSameHeap`. See also Z25. |
| Q13 | Salvage leaves folders unchanged. | `LocalClusterIT.twoWipedNodesServeNothingAndWhatIsLeftIsSalvaged` |
| | Its three verdicts. | `SalvageStoriesTest`, `RandomSalvageTest` |
| Q14 | `restore` checks the whole file first. | `BackupIT.aDamagedFileChangesNothingAndAKilledRestoreServesNothingUntilItIsRunAgain` |
| | A backup is read back. | `BackupFileTest.aBackupThatDoesNotReadBackWholeLeavesTheOlderFile`* |
| | It spares another cluster's or release's file. | `BackupIT.anotherClustersBackupIsNotReplaced`, `LabelTest` |
| | It follows links. | `ShellScriptsIT.aBackupToALinkReplacesTheFileBehindIt` |
| | Reads go on. | `RestoreTest.aPauseLiftsByItselfAndThenDoesNotCountAsHeld` |
| Q15 | `trust-disk` is refused if a node knows better, and a second copy exits with 2. | `IdentityIT.aStrayCopyStopsAnOldOneIsNotTrustedAndTheCurrentOneIs` |
| | A removed node is told so, and stops. | `LocalClusterIT.aClusterGrowsAndADrainedNodeExitsForGood` |
| Q16 | `--cluster-id` refuses other clusters. | `CommandsIT.aNodeRefusesATakenPortATakenFolderAndAnotherClustersFolder` |
| | Peers need a certificate. | `SecureLinksTest.aClientCannotGreetAsANode` and `noLinkOpensWithAnotherAuthoritysNodeOrAPlainOne` |
| | A removed token ends Redis waits. | `RedisConnectionTest.aWithdrawnTokenEndsATakeWithoutShowingItsItem`. No test asserts the time. An independent test saw 1.04 s from the file's edit. |
| Q17 | An overwritten copy is missed only with no start, clean stop or new segment in between. | `RejoinStoriesTest.oldCopiesThatArePutBackOverEveryFolderServeNothing`, `DiskSnapshotStoriesTest.copiesOfRunningNodesThatAreWrittenOverTheirFilesAfterACleanStopServeNothing`. Both work by a new segment. |
| Q18 | `--json` gives one object. | `CommandsIT.statusAndWhereDescribeTheCluster`. `objects` gives one on each line, as it did in 0.4.0. |
| | Errors go to stderr. | Every use of `Shell.Result.fails` |
| | `call` gives up after 5 s. | `SecurityIT.withAnyTokenOnlyADeployedWaitLacksTheDefaultTimeout`. No test asserts the time. The command took 5.6 s with its start. |
| | Help beside arguments exits with 2. | `ShellScriptsIT.aCommandThatDidNothingDoesNotSucceed` |
| | `drain --cancel`. | `DrainIT.aDrainThatIsCancelledElsewhereEndsItsCommand` |
| | `local start` creates a healthy cluster. | Seen on real nodes. It has no test, since on a busy machine health can lapse before a test looks. A restart waits only until the nodes listen, as in 0.4.0. |
| Q19 | No attempt writes after its set is done. | `test_a_frozen_worker_that_wakes_after_its_task_was_redone_changes_nothing` |
| | Python refuses a body that returns a future. | `test_a_body_whose_work_is_still_to_come_is_refused` |
| | Leases are renewed on a second connection. | `test_a_large_attempt_over_a_slow_link_is_sent_once`, `TasksTest.aSlowClusterHasOneRenewalAtATimeOnEachOfTwoConnections` |
| Q20 | A rerun with other rows leaves a training unharmed. | `test_a_rerun_that_differs_or_is_interrupted_fails_alone` |
| | A named client or a constructed `Dataset` is refused. | `test_a_named_client_is_refused`*, `test_a_dataset_with_its_own_bins_is_refused` |
| Q21 | Another count of parties is `FAILED`. | `LiveBarrierTest.aFutureRoundOrAnotherCountIsRefused` |
| | A total that does not fit is `OVERFLOW`. | `LiveAllreduceTest.onlyTheTotalMustFit` |
| | `merge-all` takes 256 MiB. | `MapTest.aMergeAllTakesVectorsOf256MibCountedAsDense`*. Since 0.5.0 its limit is the map's. |
| | The status page is read-only, and shows all waits. | `MonitoringIT.nothingElseIsServedAndAPortThatWasAskedForMustBeFree`, `StatusPageIT.everyKindOfWaitShowsWithAnAgeThatGrowsAndLookingIsNoTraffic` |
| Q22 | A lagging node catches up once it has room. | `FollowerRoomTest.itStaysBehindUntilDataIsDeleted`, `MemoryStoriesTest.aNodeThatIsTooSmallForWhatItMissedStaysBehindUntilDataIsDeleted` |
| Q23 | Refills finish under load. | `SteadyStateTest.aFollowerThatWasDownNeedsOneSnapshot` |
| | A replacement catches up first. | `ReplicaTest.aVoterIsRemovedOnlyOnceItsReplacementHasCaughtUp`* |
| | What `safe-to-stop` means. | `ReplicationStoriesTest.aPrimaryIsNotSafeToStopWhileItsFollowersCannotReachEachOther`, `LocalClusterIT.aWipedNodeWaitsForTheOneThatHasTheDataAndThenRefills` |
| | A torn last write is no damage. | `DiskStoriesTest.aTornLastWriteIsNoDamage` |
| | The heap's shares. | The manual links to their table. They were not checked one by one. |

## The contradictions

The stronger statement stands in these:

| Id | Statement | Why it holds |
|---|---|---|
| Z28 | A wrong shape aborts a set before any of its task's writes. | It has been fixed: `ShapeStoriesTest`. The manual names what is left, a key that gets its shape meanwhile. |
| Z30 | A draining node answers a Redis take with `WITHDRAWN`. | The protocol's page had left out the Redis port. `RedisConnectionTest.noTakeBeginsAtANodeThatIsBeingDrained`. |
| Z40 | Four times the data and 2 GiB is enough disk. | The log's higher limit takes only a sixteenth of the free disk. `BulkLogStoriesTest.soDoesANodeWithASmallDisk`*. |

In these the promise stands unchanged, and what breaks it is a bug with its own test, which the README lists for as long as it is open:

| Id | Promise |
|---|---|
| Z25 | An overloaded node stays within its memory. |
| Z26 | A cluster goes on with one of two copies of a folder. |
| Z29 | A group serves while its majority does, whatever other groups are down. |
| Z32 | A node can always restart with the same heap. |

In the rest the product is unchanged, and the broader sentence now names its limit, or another page does:

| Id | What holds | Why no more |
|---|---|---|
| Z2 | A full node serves reads and deletes, but not those that it must record or log at length. | A read that is not recorded could give a rerun another answer. `RoomTest`. |
| Z18 | Deleting files that a node uses stops it. Those kept for salvage may go. | Both were true. `OverwrittenFilesTest.aFileThatIsKeptForSalvageMayBeDeleted`*. |
| Z22 | A deleted set of tasks keeps its name. | Late workers would redo it. `test_a_worker_that_starts_after_its_set_was_deleted_does_not_redo_it`. |
| Z24 | A worker of 0.4.0 needs a checkpoint to avoid `EXPIRED`. | The changelog's advice to let it finish was wrong, and is corrected. |
| Z27 | Lack of room never aborts a set whose tasks keep to the limit on their size. | A larger task would wait for ever. `StagingTest`. |
| Z31 | Output that cannot be written exits with 3, or with 1 if its lease or item was given back. | That call has been undone. `ShellScriptsIT` has a test of each. |
| Z33 | One wrong folder gives no wrong answer. | A false `trust-disk` and a clone of a running machine are more than that, and cannot be told from the truth. The claim about known bugs has gone. |
| Z34 | A client that saw the later state notices going back. | No other client can. One that has slept too long to check now fails. `EraStoriesTest`, `EraJudgeTest`. |
| Z35 | A restarted driver carries on, but grows a small local forest again. | That loses about ten seconds at most. |
| Z36 | A named worker that repeats its calls can run twice without harm. | Nothing can tell which of two equal calls a rerun has skipped. |
| Z37 | An upgrade keeps all data, but some work of earlier releases cannot go on. | The manual lists that work. |
| Z38 | A run token is a secret, and a namespace's token is not. | The README had said "a run's token". |

## Two leads

`receive(ttl=)` did [take a namespace far past its quota](bugs/receives-pass-quota.md), which is fixed.

A numbered Redis take that is repeated at a draining node gets `WITHDRAWN`, even if its first try took an item. That is no bug since
[the reply was changed](bugs/repeated-take-is-told-withdrawn.md): it says that the outcome is unknown and that the same `SEQ` must be sent again, and the item
stays in the call's record for any other node to return. A search at the draining node could not spare a client that case, since the node may be removed
during it. The tests are `RedisConnectionTest.aWithdrawnTakeDoesNotDenyThatItsNumberHoldsAnItem` and `RedisTakeFaultsIT.throughAKillAnOrderlyStopAndADrain`.
