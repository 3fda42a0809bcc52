# Which story reaches each counter-example

**Problem.** The data path was designed against 27 counter-examples, found on paper. Each part had its own stories, but nothing showed
that every counter-example had one, or that the story would notice the bug.

The bugs in **bold** were planted for these tables, and the story named failed on each. The others were planted when their mechanism was
built, and not again. Their link says which tests caught them.

Every story here runs twice, by `@AlsoOnLimitedLinks` on its class: as written, and with 100 Mbit/s for each machine and for each client's calls. A † marks
those that set a rate themselves. The bugs were not planted again for the second run.

## Piles and waves

| What happens | Story | Planted bug |
|---|---|---|
| A worker stalls halfway through an upload, or its last part is malformed. | `WindowStoriesTest`: `workersThatStallHalfway…`†, `aMalformedLastPart…` | [A stalled sender keeps its place](home-window.md); **the parts before a malformed one count** |
| A packed vector is merged by `min` or `max`. | `OmittedZerosStoriesTest.theyCountInMinAndMax` | **A block that is left out is ignored** |
| A rerun takes over while its first run's merge is in a pile. | `PullStoriesTest.aTotalWithAStaleMember…`, `HeldRoundStoriesTest.aRerunThatLeavesOut…`, `CohortRaceStoriesTest.aFrozenRunsHeldMerge…`† | [A takeover passes held piles](piles-and-pulls.md); **a total's members are not checked for records** (the last story) |
| A home drains or gives way while it holds reservations, or is busy with pulls. | `WaveStoriesTest.aDrainingHome…`; `BusyHomeStoriesTest`: `aHomeThatGivesWay…`, `aHomeWhoseLinkIsFull…`† | **Only a draining home frees them; the judge ignores how much a node moves** (the last two) |
| Piles fill their memory. | `FullPilesTest`, `WaveRoomTest.aHomeThatIsShortOfRoom…` | **Piles have no limit** (the first); [a home that is short of room leaves the wave open](waves.md) |
| A worker changes homes between two parts. | `WindowStoriesTest.aWorkerThatChangesHomes…` | [`finish` does not count the parts](home-window.md) |
| A home dies after reaching half the slots. | `WaveFaultsTest.aNodeThatDiesOrFreezes…` | [A try outlives one of its reservations](waves.md) |
| A pull overtakes the answer to `reserve`, or that comes twice. | `WaveStoriesTest.aPullThatOvertakes…`, `WavePullStoriesTest.anAnswerToAReservation…` | [A home gives whatever batches it has](waves.md); **the second answer adds the batch again** (the second) |
| Two drivers use one id. | `WaveStoriesTest.aFrozenDriver…` | [All tries have one id](waves.md) |
| A new primary cuts pieces differently, or a group splits or moves inside a pull. | `WaveStoriesTest.aPrimaryThatDiesBetweenTwoPieces…`†; `WavePullStoriesTest`: `aGroupSplits…`†, `aGroupMoves…`† | [Pieces are named by position](waves.md); **after a split, or a drain, a gatherer drops its sum and reports success** (the last two) |
| Every worker is in a pile, and the last task's worker has died. | `WaveStoriesTest.aWaveDoesNotWait…` | [A late or lapsed task does not close the wave](waves.md) |
| A reserved attempt is sent again at another home. | `WaveStoriesTest.aDuplicateOfAReservedTask…` | [The second copy does not wait](waves.md) |
| Two waves each stage half of what they need. | `WaveRoomTest.wavesThatEachStageOnlyAPart…` | [A wave keeps its pieces while it waits](waves.md) |
| An attempt is larger than the window. | `WindowStoriesTest`: `attemptsThatFitOnlyOneAtATime…`, `anAttemptThatCanNeverFit…` | [`TOO_LARGE` does not abort the set](home-window.md) |
| A pile of 32-bit counts overflows. | `PackedSumsStoriesTest`, `WaveStoriesTest.countsThatOutgrow…` | [Kept terms are not checked](packed-sums.md) |
| A few bytes claim a huge shape. | `OmittedZerosStoriesTest.aFewBytes…`† | **Every block is folded at once** |
| A backup is restored with reservations, or their set or namespace ends. | `WaveStoriesTest`: `aBackupWithReservedTasks…`, `homesFreeTheirSums…` | [A freed task counts as failed; an ended set's piles stay](waves.md) |

## Cohorts and batches

| What happens | Story | Planted bug |
|---|---|---|
| A cohort commits, its node dies, and a member comes again in another. | `RoundStoriesTest`: `aNodeDiesWithTheRoundHalfLogged`, `aListsMemberWhoseTwinHasArrived…` | [A list's members are not checked for a record](lists.md) |
| A rerun sends another payload. | `RoundStoriesTest.aRerunThatSendsOtherSums…` | **Fingerprints leave out the arguments** |
| A worker whose merge was acknowledged joins an earlier read. | `CohortRaceStoriesTest.aReadAfterAnAcknowledgedMerge…`† | **A home gives a reply to all its equal reads** |
| One member's wait limit passes. | `RoundStoriesTest.oneMembersLimit…` | [Members get the first one's limit](lists.md) |
| A worker merges only after it has seen a merge that is held. | `CohortStoriesTest`: `workersThatEachWaitToSee…`, `aMergeThatNoWaitFollows…` | [A miss does not halve the patience](planted-bugs.md#cohorts) |
| A task and its duplicate are in one batch. | `TaskStoriesTest.aTaskAndItsDuplicate…` | [A second attempt adds its writes](tasks.md) |
| A commit's reply is lost, or a frozen node commits late. | `TaskStoriesTest`: `anAttemptWhoseCommitsReplyIsLost…`, `aFrozenNodeCannotCommit…` | [Won tasks are not checked; a batch that was given up commits](tasks.md) |
| The driver reads as the last batch commits. | `TaskStoriesTest.aBatchIsAppliedThough…` | [A set is done at the commit](tasks.md) |
| A task sets a model, and then says that it is ready. | `TaskStoriesTest.aTasksLaterWriteWaits…` | [All turns are applied at once](tasks.md) |
| Two batches stage vectors of different lengths. | `vectorsOfTwoLengths…` in `TaskStoriesTest` and `WaveStoriesTest`; `ShapeStoriesTest` | **A refused write does not abort the set** (before [staging checked shapes](tasks.md#shapes-are-checked-at-staging)) |

## What the new stories found

**Serving pulls could make a sound home an outlier.** A node counted bytes when it queued them. A home that answered many pulls at once seemed to
move 46 MB a second over a link of 4, and then little while its link was full. Once its neighbours had such peaks too, it moved "far less than
they can", and gave up its primaries and clients. Bytes now count as they leave. This was seen only in the simulator.
Nodes that wait behind a busy home still get single bad periods, though none got the three that make a verdict.

The first form of that story had six nodes and one busy home, and passed even with its planted bug: replication made every link as late as the home's.
Twelve nodes caught the planted bug. The real one needed totals that each take half a second, and showed at the fifth busy home.

**`FullPilesTest` passed with no limit on piles.** Its relay let in eight merges either way, and eight fitted. It now also sends longer ones.

**Limited links showed no fault.** Of 195 stories in these classes, three failed at 100 Mbit/s, each by allowing less time than its bytes need on
the wire: 100 ms for an upload of 1.6 MB, for example. They now add that time, which is zero in the first run, and pass.

## Not reached

- No story asserts that a home that is leaving is never a junction, or that the second copy of a reserved attempt has no place in the window.
- The simulated network reports no backlog for a single peer, so pulls and replies never yield to one there.
- Replies to clients have no limited rate, and clients' calls do not share their node's link with its peers.
