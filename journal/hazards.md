# Known hazards and their tests

Each row is something that has gone wrong in systems like this one, and the tests that would notice it here. A test's name
starts with the row's id. The stories run whole nodes in the simulator. A scenario is one of `muster faults`, on real processes.

| Id | Hazard | Tests | Scenario | Notes |
|---|---|---|---|---|
| R1 | Stale reads | `ReplicationStoriesTest.aPrimaryThatWasPausedAnswersNoReadFromItsOldState`<br>`ReplicationStoriesTest.aReadRightAfterEveryoneRestartedSeesTheLastWrite` | `cut-off-primary` |  |
| R2 | Partial partitions | `ReplicationStoriesTest.aFollowerThatCannotHearThePrimaryDoesNotUnseatIt`<br>`ReplicationStoriesTest.aPrimaryThatCanSendButNotReceiveIsReplacedOnce` | `partitions` |  |
| R3 | A primary whose disk hangs | `ReplicationStoriesTest.aPrimaryWithAStuckDiskHandsOver` |  |  |
| R4 | An idle group loses its primary | `ReplicationStoriesTest.anIdleGroupElectsTheBackupThatIsNotBehind` |  | Groups never sleep: each beats for itself, and a peer's beats share a packet. |
| R5 | Snapshots and writes that end late | `ReplicationStoriesTest.anOldSnapshotThatArrivesLateUndoesNothing`<br>`ReplicationStoriesTest.aWriteThatEndsInALaterTermIsNotAcknowledgedToTheOldPrimary` |  |  |
| D1 | An empty disk votes | `DiskStoriesTest.anEmptyDiskDoesNotHelpElectAReplicaThatIsBehind`<br>`LocalClusterIT.aWipedNodeWaitsForTheOneThatHasTheDataAndThenRefills` | `wiped-disk` |  |
| D2 | An old disk votes | `DiskStoriesTest.norDoesAnOldDisk`<br>`DiskStoriesTest.aClusterThatLostPowerEverywhereRecoversByItself`<br>`LineageTest.anOldCopyEndsItAndIsNotDamage` | `old-disk` |  |
| D3 | Forgotten votes and acknowledgements | `DiskStoriesTest.aReplicaThatForgotItsVoteDoesNotRecoverFromTheDeposedPrimaryAlone`<br>`ReplicaTest.aDeposedLeaderCannotVouchForAWipedVoterThatItTakesForALearner` |  |  |
| D4 | A restart during a refill | `DiskStoriesTest.aReplicaKilledWhileItIsRefilledStillDoesNotVote` | `wiped-disk` |  |
| D5 | Blank nodes found a cluster | `DiskStoriesTest.twoEmptyDisksServeNothing`<br>`CommandsIT.aBlankNodeNeverFoundsAClusterAndFlagsBeatTheEnvironmentWhichBeatsTheFile` | `two-wiped` |  |
| D6 | A torn tail, or damage | `DiskStoriesTest.aTornLastWriteIsNoDamage`<br>`DiskStoriesTest.aFlippedBitIsRepairedFromPeersBeforeTheReplicaVotes`<br>`DamageTest.everyFlippedBitOfTheLogIsNoticedAndTheNodeStillKnowsWhoItIs` | `damaged-disk` |  |
| D7 | A missing or failed sync | `DiskStoriesTest.whatWasAcknowledgedSurvivesPowerLossEverywhereAtThatInstant`<br>`DiskStoriesTest.aFailedSyncStopsTheNodeAndIsNeverAcknowledged`<br>`CrashTest.pagesLeftInTheCacheByAFailedSyncAreWrittenAgainBeforeTheyAreTrusted`<br>`ReplicaTest.aLoneVoterNeverLeadsOneTermTwice` |  |  |
| D8 | A quiet group pins the log | `DiskStoriesTest.aQuietGroupDoesNotPinTheSharedLog`<br>`LogStoreTest.aQuietGroupKeepsItsEntriesAndVoteWhileTheLogStaysSmall` |  |  |
| D9 | State and position saved apart | `DiskStoriesTest.replicasAgreeAfterManyKillsUnderLoad`<br>`ImagesTest.theDigestNoticesAnyOneDifference` | `random` |  |
| E1 | The reply is lost after the commit | `ExactlyOnceStoriesTest.aRetryAfterThePrimaryDiedGetsTheOriginalResult`<br>`ExactlyOnceStoriesTest.alsoWhenEveryReplicaWasRebuiltFromASnapshot`<br>`ExactlyOnceTest.retryReturnsTheOriginalResultFromTheLogARecordOrAnImage` | `lost-replies` |  |
| E2 | A retry outlives its record | `ExactlyOnceStoriesTest.aRetryAfterItsRecordIsGoneIsRefusedAsUnknown`<br>`ExactlyOnceTest.aForgottenClientsRetryIsRefusedEvenOnceItIsKnownAgain`<br>`GeneratedIdTest.aRetryKeepsItsIdNumberAndStamp_s2_andANewCallTakesTheNewConnectionsId` |  |  |
| E3 | One id, two calls; calls out of order | `ExactlyOnceTest.anIdUsedForAnotherCallIsAConflict`<br>`ExactlyOnceTest.callsRunOnceInAnyOrderWithGaps` |  |  |
| E4 | "Failed" said of an unknown outcome | `GeneratedIdTest.aRelaysRefusalSaysNothingOfAnEarlierCopy`<br>`GeneratedIdTest.aDeadlineIsUnknownOnlyIfACopyWentOut`<br>`ExactlyOnceTest.aFullNodeRefusesGrowthAndRecordsThatOnlyForGeneratedClients` |  |  |
| E5 | Short-lived clients fill the table | `ExactlyOnceTest.vanishedClientsAreForgottenInAFewBatchesAndTheirMemoryReturns`<br>`ExactlyOnceTest.aStampThatNoClockCouldReachLeavesNothingBehind`<br>`BadBytesTest.aFirstAttemptStampedInTheFutureIsTurnedBack` |  | The test has thousands of clients, not a million. |
| E6 | Everyone expires at once | `ExactlyOnceStoriesTest.aJumpOfThePrimarysClockForgetsNobody`<br>`ExactlyOnceStoriesTest.norDoesALongTimeWithoutAPrimary` |  |  |
| B1 | A replacement arrives again | `BarrierTest.aNamedPartyCountsOnceAndAllItsCallsAreReleased`<br>`BarrierTest.anExtraPartyIsRefused`<br>`SimpleTypesTest.aNamedPartyCountsALatchDownOnce` | `workers` |  |
| B2 | A retry lands in the next round | `WaitingStoriesTest.aRetryThatLandsInTheNextRoundAddsNothingToIt` |  |  |
| B3 | A reconnect taken for a release | `WaitingStoriesTest.brokenConnectionsReleaseNobody` |  |  |
| B4 | Giving up races the last arrival | `WaitingStoriesTest.aPartyThatGivesUpAsTheLastArrivesEitherCountsOrDoesNot`<br>`WaitingStoriesTest.aPartyThatDiesStillCounts` |  |  |
| B5 | Waiters die with the primary | `WaitingStoriesTest.waitersOutliveThePrimaryOnAReplicaBuiltFromASnapshot` | `barrier-waiting` |  |
| B6 | A name is deleted and used again | `WaitingStoriesTest.anOldRetryDoesNotTouchALatchThatWasDeletedAndMadeAgain`<br>`JavaClientIT.lastNightsWorkerCannotTouchTonightsRun` |  |  |
| M1 | Membership changes across an election | `MovingStoriesTest.aPrimaryCutOffInTheMiddleOfAMoveMakesNoFurtherChange`<br>`ReplicaTest.aDeadVoterIsReplacedOneStepAtATime` | `repair` |  |
| M2 | A retry follows its object | `MovingStoriesTest.aRetryFollowsItsObjectThroughSplitsAndMoves`<br>`ExactlyOnceTest.recordsFloorsAndTheHorizonFollowASplit` | `grow-and-shrink` |  |
| M3 | Waiters are left behind | `MovingStoriesTest.waitersKeepTheirArrivalsWhileEveryNodeIsReplaced`<br>`WaitsTest.waitersLimitsAndTimersMoveWithTheirObjects` | `grow-and-shrink` |  |
| M4 | A child speaks before its split | `MovingStoriesTest.aChildThatSpeaksBeforeItsSplitIsAppliedKeepsItsData`<br>`MovingStoriesTest.aFollowerThatLoggedASplitMakesTheChildEvenIfASnapshotOvertakesIt` |  |  |
| M5 | A removed replica returns | `MovingStoriesTest.aRemovedNodeThatReturnsOnAnOldDiskAnswersNothingStaleAndIsCleanedUp`<br>`ClusterMapTest.idsAreNeverReusedAndAnyOlderMapCatchesUpByChanges` | `repair` |  |
| M6 | Cleanup trusts a bad map | `MovingStoriesTest.aNodeKeepsReplicasThatItsMapDoesNotList`<br>`DecodersTest.aDamagedMapIsRefusedOrCoversEverySlot` |  |  |
| M7 | Too many replica sets | `PlannerTest.placementStaysGoodThroughAHistoryOfJoinsLeavesAndDeaths`<br>`PlannerTest.replicasShareAMachineOnlyWhenTheyMust` |  |  |
| O1 | A storm of retries | `ReplicationStoriesTest.throughputIsBackRightAfterThePrimaryWasPausedUnderLoad`<br>`HomeNodeTest.reconnectsBackOffAndRecover` | `hot-counter` | The story has 50 clients; the scenario has 6,000, and reports speed without asserting it. |
| O2 | Too big to replicate | `JavaClientIT.theLargestVectorGetsThrough`<br>`UnrulyClientsIT.aFrameOverTheLimitIsRefusedFromItsLengthAlone`<br>`EntryBudgetTest.smallCallsThatUnpackAreSpreadOverEntriesAndRunOnce` | `largest-calls` |  |
| O3 | A backup never catches up | `ReplicationStoriesTest.aFollowerBehindTheTrimmedLogRejoinsUnderLoad`<br>`LinksTest.aPeerThatStopsReadingBreaksItsLinkInsteadOfFillingMemory` |  | The story's load is small, and so is its log. |
| O4 | Bulk work starves heartbeats | `ReplicationStoriesTest.aRefillThatIsHeldUpDelaysNeitherHeartbeatsNorCalls`<br>`ImagesTest.aHugeObjectAndAHugeClientAreCutIntoChunks` |  | Simulated threads take no time, so a shortage of CPU is not tested. |
| O5 | A storm of connections | `HomeNodeTest.aClientConnectsLazilyAndIsQuietWhenIdle`<br>`LinksTest.clientsPastTheLimitAreToldSoAndPeersStillGetIn` | `connection-storm` |  |
| S1 | The whole worker runs twice | `NamedClientTest.aRerunThatResumesIsInStepWithTheFirstRun`<br>`JavaClientIT.aStepKeyRunsOnce` | `workers` |  |
| S2 | Cloned clients | `GeneratedIdTest.aRetryKeepsItsIdNumberAndStamp_s2_andANewCallTakesTheNewConnectionsId` |  | An id belongs to one connection, so a clone gets its own. Python: `test_s2_forked_children_share_no_socket_or_id`. |
| S3 | Frozen workers and silent sockets | `GeneratedIdTest.aThawedClientNeverPutsAStaleStampIntoADeadConnection`<br>`HomeNodeTest.aWaitExchangesPingsAndStaysWithANodeThatAnswers`<br>`UnrulyClientsIT.clientsThatNeverReadAreClosed` | `deaf-clients` |  |
| J1 | A half-dead process | `FatalTest.aFailureOnAnEventThreadHaltsTheProcess`<br>`ObjectCallsTest.anErrorIsNeverACallsResult` |  |  |
| J2 | A call that throws or differs | `ObjectCallsTest.aMethodThatMisbehavesGivesTheSameErrorOnEveryReplica`<br>`ReplicasAgreeTest.d9_aReplicaBuiltFromImagesMatchesOneBuiltFromTheLog`<br>`BadBytesTest.noFrameFromAClientHaltsANode`<br>`BadBytesTest.malformedCallsFromAPeerDoNotPoisonTheLog` |  |  |
| J3 | An interrupt closes the log | `RealFilesTest.interruptingEveryTaskLeavesTheLogUsable` |  |  |
| J4 | A paused node blames its peers | `ReplicationStoriesTest.nodesThatWerePausedTogetherDoNotBlameEachOther`<br>`HomeNodeTest.aPauseOfOurOwnIsNotBlamedOnTheNode` |  | Both JVM flags are in `node-jvm.options`. No test puts a real disk under heavy load. |

## Bad bytes

| Decoder | Fuzzed by |
|---|---|
| A client's frames, through the relay and the log into every replica | `BadBytesTest`, `FrameReaderTest` |
| Peers' packets, into a whole node | `BadBytesTest`, `MessageCodecTest` |
| A peer's hello | `PeerHelloTest` |
| The cluster map and housekeeping messages | `DecodersTest` |
| A replica's record and a snapshot's header | `RecordsFuzzTest` |
| Images, and the log on disk | `ImagesTest`, `DamageTest` |

In 300,000 damaged frames from clients, none stopped a node. Damaged packets from peers did, in two ways. A malformed run of
calls went into the log unread, and would have stopped every replica on every replay; all replicas now skip it. A malformed
batch of replies stopped the relay's thread. Peers are still trusted not to lie: a packet that is well formed and false can
stop a node at an invariant, or make replicas differ.
