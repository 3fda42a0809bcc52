# Second readings of the checks that changed for 0.6.0

A fault test that is wrong may be replaced only by one as strict, and someone other than its author must check that. A model that wrote none of these changes
read each of them. A verdict rests on reading alone, unless it names a run. Tests that only gained assertions or lost a mark of expected failure are not listed.

## Weaker, and restored

| Check | Was the old one wrong? | What the new one lost | Now |
|---|---|---|---|
| `test_an_abort_that_got_no_answer_is_seen_through_or_reported` (ea04864e3) | Yes. It raced a deadline of two seconds. | It waits for the abort's answer, so `close` has nothing to see through. It passed with a planted `close` that never waits. | `test_closing_sees_such_an_abort_through` mends the link only once closing has begun. It passes, and fails with the planted bug. |
| `TurnStoriesTest.takeoversOutliveAPrimaryAndNeverShareATurn` (be74c248f) | It was out of date, since turn 0 now means "ask again". | Its forty takeovers share a name and a relay, so at most one is under way at the crash. | `norDoManyThatAreUnderWayAtOnce` uses forty names and two relays. It passes, and no bug was planted for it. |

## Looser, with reason

| Check | Verdict |
|---|---|
| `an_adopted_standby_ends_when_it_is_idle_and_another_follows` (2f8288c90) | Its alarm went from 60 to 90 seconds. It was written with 90, and had 60 only while it was expected to fail. The bug is a wait without end, which either catches. |
| `DiskPressureStoriesTest.aBackupThatStopsFetchingDoesNotLetTheLogOutgrowItsLimit` (117daa9c0) | The old lower bound required the backup to pin the log, which was the bug. On the peak, that bound shows only that the writer wrote. The upper bound is the promise, and is stricter: it holds at 900 instants instead of one. |
| `Takes.hasAskedAgain`, `QueueModel` (a0d51370e, 29a964246, 3b4f6a2c5) | In 0.5.0, a take that got `DELETED` must have found the queue empty. Now one that asked again may have lost its grant to the delete, as the product says. The simulator requires evidence that it asked again. A real cluster's record has none, so there every such take is excused, and one that slept beside a free item until a delete would pass. Only a recorder that sees requests could close that gap. |
| `Takes`, for named takes (4e8278a71) | It reads as if a named take with an unknown outcome were no longer held to an item in its error. It never was: `Attempts.asOneCall`, which is unchanged since 0.5.0, drops that item before `Takes` sees it. A doctored record passed with the old condition as with the new. |

## As strict or stricter, after 4e5f8225

| Check | Verdict |
|---|---|
| `RerunsIT` (adfefa16e) | The old one was wrong: it gave addresses of nodes that were no members, without the id, which docs/networks.md says is refused. Addresses, workload, seeds and assertions are the same. It no longer tries clients without an id during growth, which it did only by accident. |
| `SoleVoterFolders` (ce03db673) | The old operator was wrong to vouch for a folder that its own trial of another had made old. It now stops only if the tried folder logged something alone. `status` must still advise a salvage, and a cluster of one must still take its folder. |
| `EraStoriesTest.aCheckpointWaitsForAGroupThatIsDownOnlyIfItsRunHasUsedIt` (88c24a318) | The old one required the known bug. The new one still requires progress without a group that the run has not used, and success once the used one is back. |
| `EraStoriesTest.noCheckpointCoversACallThatHasBeenLost` (88c24a318) | Stricter. The old one let the bad checkpoint be saved if a rerun noticed. Now none may be saved. |
| `RerunStoriesTest.aCheckpointThatWasRepeatedDoesNotSupersedeTheEqualOneAfterAResume` (88c24a318) | As strict. With the old timing no store would be sent, since the check of eras comes first. With its bug planted again, a new serial for each repeat, it fails with `SUPERSEDED`. |
| `RerunStoriesTest.aRepeatOfWhatMayHaveHappenedIsNeverSaidNotToHave` (88c24a318) | As strict. The same stall now falls on the store's answer, and every try must still have an unknown outcome. |
| `RerunStoriesTest.aStepMayComeBesideALoopInOneRunAndOutsideItInAnother` | Stricter. Its first case is the old test. |
| `TurnsTest.oneThatEndedWithACheckpointGoesOn` (a851b1096) | The old one was wrong: the client of 0.1.0 saves the number after the save's own, as its source shows. The three new tests also require refusals. |
| `TasksTest.theCallAfterALoopTellsHowItEndedButNotWhichStepsItMade` (113786ca8) | As strict. It answers one more call, and compares the same contexts. |
| `LeasesTest.closingReleasesHeldLeasesButWaitsOnlyATermForThat` (ce17ebb45) | The old one pinned the one second that was the bug. The new one bounds the documented ten seconds from both sides. |
| `SpoiledBlocksTest.aLowDiskIsNotSpentOnPadding` (117daa9c0) | It was rightly deleted, since it required the lack of padding by which synced data could be lost. `smallCallsBesideASlowBackupDoNotFillALowDiskWithPadding` checks that padding does not fill the disk, and the power cuts now run on a low disk too. |
| `CrashTest.startHalfway` (117daa9c0) | As strict. Its range of halts includes the old one, though each seed now draws another step. |
| `CrashTest.aFullDiskHoldsUpTheStoreAndLosesNothing` (24b4b6404) | The old one required the halt that was the bug. The new one keeps its check of the data, and adds that the write is not reported as synced, and is made once there is room. Other failed writes are still tried. |
| `MemoryDisk`, `WatchedStore` (117daa9c0, 24b4b6404) | As strict. A full disk throws what `FileDisk` throws, held room counts as used, and new methods are passed on. |
| `SmallDisksStoriesTest`, `DiskPressureStoriesTest.nodesThatShareADiskRefuseDataBeforeItIsFull` (24b4b6404) | The first is stricter: the same process must survive, and serve. The second keeps its assertions, but a full disk no longer stops a node, so it rests on the free bytes staying above zero. `fillToTheBrim` lets that fail. |
| `test_a_short_lease_of_a_task_is_kept_too` (ea04864e3) | Stricter. The same seven seconds now pass on the clock by which the lease would lapse. |
| `test_a_standby_starts_under_gevent_though_its_shell_has_already_ended` (2f8288c90) | Stricter. It also asserts that a standby started. |
| `test_every_run_gets_the_item_that_a_step_released` | Stricter. The copy must now pass, and a fork is added. |
| `ScriptedNode` in `test_traces.py` | As strict. It turns off a new hook for the renewing thread, and no trace lost a line. |
| `FuzzedRequests`, `UnrulyClientsIT` | Stricter, by one more method and one more expected phrase. The method changes what a seed draws. |
| `InheritedDifferenceTest`, `DrainForecastTest`, `PressureWatchTest`, `ManyPiecesTest` | As strict. The old tests only follow new signatures, or share their setup. |

## Between 0.5.0 and 4e5f8225

| Check | Verdict |
|---|---|
| `Attempts` | Only a comment changed. |
| `ClusterTime`, `SimulatedWorker` | Stricter. The excuse for a checkpoint that got `EXPIRED` has gone. |
| `WatchedAllreduces` | As strict. It passes on a new argument and a new method. |
| `History` | As strict. The error of a take that was given up no longer carries its item, so `Confirms` reads it from the frames. Every story and seeded run then requires a live client to put it back or hand it to its closer. It is new that an error's item may not also be put back. |
| `Receives` | As strict. A request's key leaves out the new second argument, so that renewals still match it. `isCopied` serves the excuse in `Takes`, above. |
| `TaskLevel` | Stricter, by `checkWritten`. `readAsync` was unrecorded in 0.5.0, so `unrecorded()` keeps the old checks as they were. |
| `BackupIT` | As strict. Generations now leap at random, so "equals 3" was out of date. The restored directory must hold exactly the dropped generation as its last, and the next must be higher. |

## Read before they were merged

These belong to the fixes for a folder that was started twice, and for repairs without room.

| Check | Verdict |
|---|---|
| `CopyThatHeardOfAPrimaryTest.theStatusNamesTheDiskToTrustAndNothingIsLost` | As strict. The old one required the stuck state that was the bug. Its old faults must now mend unaided, and a further reboot leads to the same assertions. |
| `IdentityStoriesTest.aRebootedPeerThatKnowsOnlyTheOtherCopyCanBeVouchedFor` | The old one needed that stuck state too. The assertions are the same, but the peer is now vouched for before it has met C again. `RefusedByBothPartnersTest` covers vouching after a refusal. The two tests beside it lost a wait of five seconds, which only shortens their time to mend. |
| `RefusedByBothPartnersTest.theStatusNamesTheDisksToTrust` | Stricter. It names the disks, and follows the advice. |
| `FittingTest.anyMixOfSizesComesToRestOnThreeMachinesForEachGroup` | The old one was wrong to require repairs past a node's limit. With the same seeds, a group may now stay unrepaired only if no node has room for it, and no node may be overfilled. For such a group, the count of three machines includes the dead one. |

## Variants of two independent scripts

| Script | Verdict |
|---|---|
| A drain onto a full disk | As strict. Only the disk's size before it is filled has changed. |
| The way forward from a refused upgrade | Weaker, so it does not replace the original. It rightly excuses keys that all three replicas lost alike, since no comparison of them can find those. But it also takes the keys from `salvage`, where the original wants them from the refusal, which still names none. |

## The mends of the nineteen weaker checks

These verdicts rest on reading alone.

| Check | Verdict |
|---|---|
| `Takes`, for a resent take that ends with `DELETED` | The old check was inconsistent, but the new excuse outlived the delete. It now counts only for calls that were sent before the take was answered. `aGrantThatADeleteTookHidesAnItemOnlyUntilItsTakeIsAnswered` fails without that. |
| `BulkRounds`, `OfferedCallStoriesTest`, `SimulatedClient`, `KnownAddresses`, `DiskLosses`, `SeededRun`, `StagedRoomStoriesTest`, `FullHeapsIT`, `RefillBesideReadsTest`, `RedisStopIT`, `RerunsTest`, `TaskLevel`, `Confirms`, the put-back in `Takes`, `RandomChains`, and Python's test of cancelled takes | Stricter, as was asked. `DiskLosses` needs a story, and the planted bugs of `TaskLevel` and `StagedRoomStoriesTest` were not caught. |
| `ReplicaAudit`, `TaskRun`, `LeaseContest`, `LeaseLedger`, `LeaseLoad` | Stricter, but partial. Unsynced entries are still credited, a fault at any node excuses every worker, and a close of over 900 ms is exempt. |
| `HistoryTest`, `ConfirmsTest`, `FirstStart`, `NamedClientTest`, `PiledWritesTest`, `StagingStory` | As strict. |
| `ClientSocket` | As strict. |
| `Cluster` | Slightly weaker, as entry 6 asked: one client in eight has only a DNS name, which always leads to a member. |
| `Setup`, `BulkRounds` | A stricter deadline, but fewer workers on slow logs, as entry 4 asked. |
| `History` | Stricter overall. It lets a take without an answer put back an item that was inferred from its frames. |

## Between 04da412d5 and 318062046

This section names every test, trace and checker that was changed, also those that only gained assertions. None was deleted.
A verdict rests on reading alone, unless it names a run or a planted bug.

### Weaker, and restored

| Check | What the change lost | Now |
|---|---|---|
| `Machine`, `LeftOutGroupsTest` (f6040b978) | Every simulated death but a planted want of memory told the next start that it was a kill, which is never blamed on an entry. A real node cannot always tell. So no seed could find a sound group left out, and the stories of two such seeds passed with both their bugs planted. | A death has no known cause again, unless a story says otherwise. Both stories fail with those plants. The one about a waiting entry now also runs with crashes, since a power cut erases the note that it is about. `soDoesOneWhoseDeathsHaveNoKnownCause` is new, and fails if such deaths are not counted. The first seeds of `SeedsTest`, and those that once failed, pass. |
| `RerunStoriesTest.aSlowRunCannotReplaceALaterCheckpointHoweverOftenItSaves` (ce199b4af) | The old one was wrong to let a run replace a checkpoint that it had never seen. But in the new one the slow run has never saved, where it had saved three times. | `norCanOneThatHadSavedBeforeItWasOvertaken` has the old history, with a `resume`. It passes, and no bug was planted. |
| `test_a_worker_whose_cluster_has_gone_leaves_at_its_time_limit` in `test_run_drivers.py` (ef60abc76) | The old one raced the worker's start against its limit. The new one wrote 7.5 s into the worker, so the event's `seconds` no longer mattered. | It keeps the time that the worker itself worked out, and passes. It still counts its 12 s in the worker's own sleeps, which is looser on a busy machine. |

### Looser, with reason

| Check | Verdict |
|---|---|
| `TrialStoriesTest.aVerdictDoesNotBindFoldersOnWhichTheEarlierReleaseHasRunSince` (5aa2a2cb0) | The old one was wrong. It forks a history on purpose, so equal terms may hold different entries. The audit now forgets what came before the fork, and the story checks what each folder holds. |
| `a_new_standby_is_told_of_earlier_leases` in `test_standby.py` | It waits up to 60 s for the new standby, where it slept for 7 s. No time is promised, and the lease must still outlast 15 s with the GIL held. It kills the shell too, or that would take over. |
| `test_joined_children_leave_no_standbys_to_a_parent_that_adopts_orphans` | It was expected to fail. It waits up to 60 s, where it slept for 2 s. The bug is a zombie that stays for good, which either catches. It also requires that other children are left alone. |
| `test_an_asynchronous_worker_goes_on_renewing` in `test_copies.py` | Its lease is 10 s, where it was 3 s. But it now requires four accepted renewals by the worker itself, which outlast that lease. The standby could hide their failure from the old one. |
| `ProgramRun`, `Journal` (216af4884, 637fab4ef) | A run that has lost an item where its twin got another now gets `SUPERSEDED` with no checkpoint, so the old check would fail sound runs. The excuse holds only from a confirm's own `LEASE_LOST` until the next item or answer, and only if another request made that call. It does not require that the other request really got something else, so a needless refusal there would pass the seeds. |
| `StagingTest.aBatchThatBecameOverdueDuringABackupIsFoundThoughACallResetsItsTimer` (b4af08d5d) | It now runs under version 5's rules, with the same assertions. Under the new ones a pause stops the clock, so no timer falls due in it. |
| `Receives` (7be1c999c) | Leases no longer age in a backup's pause, so the old bound would fail sound runs. An unseen grant may now hide an item for 2 s more for each pause, though most pauses are far shorter. A repeated `pause` counts once, and `HistoryTest` fails a millisecond past the bound. |

### Replaced, and as strict

| Check | Verdict |
|---|---|
| `Takes` | Stricter. A grant that a delete may have taken excuses only calls that were sent before its take was answered. |
| `Confirms`, `History` | The old ones were wrong: they could give a given-up take its neighbour's item, and then owed nothing for its own. The second look keeps to grants that were confirmed while the take was under way, and the item that it finds must go back. No result's instant moves. |
| `LeaseContest`, `LeaseContests`, `LeaseLoad` | Stricter. A close must have released everything if it ends before its deadline of 2 s or 5 s, where the bound was 900 ms. |
| `TaskRun`, `TaskLevel`, `WatchedStates`, `StateReads`, `Cluster` | Stricter, by `WriteOrder` and a rival for the long task. The rival changes what a seed draws after its faults. |
| `BulkRounds` | As strict. It has a second constructor, and draws the same numbers. |
| `SimulatedClient` (c1c7d51f5) | The old one was wrong: it took the end of a spare connection for the end of a close. The check of closes still applies: in seeds 1 to 30, 520 closes of 523 counted as prompt. |
| `ShapeStoriesTest.ofTwoBatchesThatRaceForNewKeysOnlyOneWrites` | The old one proved its race by a second without an answer, which was the deadlock. The new one proves it by a repeated `finish`. Its workload and other assertions are the same. |
| `PieceShapesTest.twoBatchesDoNotWaitForEachOther` | It was expected to fail, and asked for one particular cure. It now sets up the cycle, and requires that one batch waits and the other gives way. `twoBatchesThatEachHoldAKeyOfTheOtherDoNotWaitForEachOther` requires that both then succeed. |
| `PieceShapesTest.theIndexOfShapesIsCounted` | It was expected to fail. It now asks for 24 bytes a key, and fails with a plant that counts none. |
| `FullQueueStoriesTest.aTakeFarOverTheQuotaEndsAtItsWaitLimit` | Stricter. The old case is one of three, and the answer must not come early. `FULL` is the documented answer, and the bug was that none came. |
| `test_a_slow_runs_checkpoint_does_not_replace_a_later_one` in `test_places.py` | The old one's last step replaced a checkpoint that its run had never seen, which was the bug. That step must now be refused, and succeed after a `resume`. The file's other old tests only share their setup, or lost their mark. |
| `test_a_run_cannot_pass_an_item_that_its_twin_confirmed_where_it_released_another` in `test_reruns.py` | The old one required the next `receive` to get the twin's item, which counted it twice. Both calls must now be refused with no effect, and the item comes after a `resume`. |
| `test_every_run_gets_an_item_whose_release_a_copy_gave_up` | It is still expected to fail, with the same assertions. It now closes its copy. |
| `test_an_item_goes_back_if_a_twin_found_none_at_that_call` in `test_leases.py` | The old one required the next `receive` to get the twin's answer, which is wrong for a program that has gone on. It must now be refused, and get that answer after a `resume`. The item must still go back. |
| The trace "a checkpoint needs no room for a lost item's record" in `docs/protocol-traces.txt` | The old one stored the item's own number, where a checkpoint must pass it. A cancelled checkpoint's repeat must still carry the same serial. Three traces are new. `PublishedTracesTest` and `test_traces.py` only learn to spell four keys. |
| `test_a_worker_is_not_replaced_by_one_that_would_fail_alike` | Stricter, by one import fewer. |
| `test_a_lease_outlasts_a_standby_that_is_killed_while_the_gil_is_held` | It was expected to fail. It now waits for the standby to be ready, and the README lists a kill before that. It is otherwise stricter: the holder cannot renew at all, and there are three orders of kills. |
| `test_a_client_that_was_given_a_context_has_a_standby` in `test_security.py` | Stricter, by two more kinds of context. |
| `TypeKitTest`, `InitialValuesTest` | As strict. One row moved to `LikePlainObjectTest`, where the deploy must still be refused. One message changed, and now names the field. |
| `HeldRoundStoriesTest`, `SlowNodeStoriesTest`, `PiledWritesTest` | They lost marks of expected failure, and kept or added to those tests' assertions. |
| `KeptTotalsTest` | `ifANodeTookTheFirstRound` lost its mark, with the same workload. A new test is expected to fail for what is left of that bug. |
| `TrialTest` (1170b6462) | As strict. Its helper that gives a trial's files the names of 0.5.0 follows a new name, and it gained tests. |
| `FakeHost`, `Replica` | Stricter. A state may weigh no more once it is loaded. |

These only gained tests or assertions: `NamedClientTest`, `ConversionTest`, `HomePilesTest`, `ManyPiecesTest`, `HousekeeperTest`, `HeapMemoryTest`, `AdmissionTest`, `FailedStartsTest`, `TurnsTest`, `SpoiledBlocksTest`, `LogStoreTest`, `LikePlainObjectTest`,
`NewVersionTest`, `ConfirmsTest`, `HistoryTest`, `DiskLossesTest`, `DifferingReplicasTest`, `ExactlyOnceStoriesTest`, `StagedRoomStoriesTest`, `test_csv_shards.py`, `test_eras.py`, `test_forests.py`, `test_shard_files.py` and `test_twins.py`.

These follow a signature or share code, and some gained tests too: `OffersAheadTest`, `OffersWithoutRoomTest`, `OversizeTotalsTest`, `LazyStateTest`, `OwnScoreTest`, `FakeGroup`, `FakeNode`, `Replay`, `WatchedAllreduces`, and the fault suite's
`NodeMachine`, `Processes`, `Scenario` and `UserTypeFaults`.

### Expected failures

No test that was expected to fail now asserts its failure as right. Each row of the README's known issues has a test that is expected to fail, and each such test has a row.
Four cases within rows have no test of their own: a proxy that demands a client certificate, a standby that is killed as it starts, a checkpoint that covers lost writes of others' tasks,
and the room that a task's contribution needs beside kept totals.

### Chance failures

At a load of about 150, with the tests and their nodes confined to two cores, these passed once: `test_standby.py`, `test_twins.py`, `test_reruns.py`, `test_run_drivers.py`, `test_eras.py`,
and the new or changed tests of renewals, contexts, small heaps and a resume over a quota. `test_nor_do_they_to_one_that_never_imports_muster` failed as expected in 25 runs of 25.
The new Java tests use simulated time or wait for an event, but for a limit of 60 s in `FolderEditTest`. Python tests that were added after 1531670d2 were only read.

## Between 318062046 and a75bbf7ae

This section names every test and checker that was changed. None was deleted. Every verdict rests on reading alone.

| Check | Verdict |
|---|---|
| `Receives`, `WatchedStates` (a254e6946) | The old ones were wrong. A home can send a request again and a primary can answer it from its record, so that neither the client nor the log shows the copy. Such a take can rightly end with `DELETED`. The new ones are a little looser than that needs. `answerRetry` also returns true when it refuses a resent call, as a paused group or the wrong group does, and that now counts as a copy though no record was read. It excuses only a `DELETED` for that one take, as a client's own resend already did. Counting only the answers that come from a record would close the gap. |
| `HistoryTest` | It only gained a test, which also requires that a take with no copy fails the check. It calls `Receives` directly, so only seed 1200022837 covers the line in `WatchedStates`. |
| `LeasesTest` (0624825e9) | The old one was wrong. It required a run that had lost its item to get its twin's at the next `receive`, which could count that item twice. The new one is as strict. That call must get `SUPERSEDED` under the same number, and a rerun must meet all the old assertions. `RerunStoriesTest.soMustOneThatLostItsItem` covers the same run after a `resume`. |
| `LikePlainObjectTest` | It only gained two tests that are expected to fail. Each asserts the right behaviour, and has its row in the README. |
| `CallsAtHomeTest` | It is new, and runs in simulated time. |

No new test depends on a real clock, so load should not fail one. `OfferedCallStoriesTest` had begun to fail, and a75bbf7ae changed the node and left the story alone.
The fault suite's `limping` [failed, and passed once under less load](fault-suite-on-0.6.0.md), with no change to it. That pass did not clear the failure. It was later [made to happen and fixed](bugs/lone-pauses-keep-a-node-aside.md), and so was [that of `worker-processes`](bugs/frozen-run-counts-as-refused.md).
