# Were the tests as strict after the data path changed?

Packed values, piles, waves and the home's window changed or deleted about 110 files of tests and workloads. Each change was read against the old
test by someone who had not written it. Changes of signatures alone, and new tests, are left out here.

The lesson is that a test can go on passing after it has stopped reaching its case. Sparse vectors and arrays of zeros had been the cheap way to fill a heap,
and packing made them small. The limit on a total rose from 48 to 127 MiB, and the inputs that had passed it no longer did. So a test should assert that it reached its case.
Every check that was put back passes, so none of these gaps hid a bug that its test would have shown.

## Weaker, and now repaired

| Check | What it had lost | Now |
|---|---|---|
| `Burst.SPARSE_SUMS` | Its calls took no room. Nobody had touched it. | `BULKY_SUMS` merges arrays of short blocks, and each call's keys are checked. |
| `Burst.DISTINCT_RESULTS` | Its results were short. | The sum begins with noise. |
| `RelayOverloadTest`, `CombiningStoriesTest` and `CombinedRunsTest`, on totals that fit no packet | No real total was too large, and nothing followed the members to their answers. | `OvergrownTotalTest` does both, with two calls of 48 MB. The story's bound on a packet is 10 MB, not 127 MiB. |
| `BulkStoriesTest`, on a missed result | `SeedsTest` spares that event because it has a story, which it no longer had. | `aReadIsMadeAgainIfItsResultIsGoneWhenItIsPulled` |
| `HeldCallsTest` | Small calls passing bulk that waits at the primary | `aSmallCallPassesBulkThatWaitsForItsTurnInTheLog` |
| `CombiningJunctionStoriesTest` | Its cuts let notices pass, as they must for a junction to add. | A new story cuts those too. |
| `RelayOverloadTest`, on unused room | Its waits shrank with the time that room is kept, which makes late senders likelier. | A late sender must be served too. |
| `RoomTest`, on the ceiling | Both bounds grew by what the calls prepay, which is right. | The charges must also stay under the ceiling itself. |
| `CombinerTest`, on overflow | A total may now outgrow 32 bits, so an assertion went. | Calls that cancel, but overflow in every order, must be refused. |
| `CombinerTest`, on a sparse partial | Its bound went from 1,000 to 1,500 bytes. It takes 1,260, against 8 MiB if dense. | That stays, and its encoding must be under 100 bytes. |
| `MapTest`, on snapshots | It compared a snapshot with another of the same map. | The snapshot is also restored and compared with the model. |
| `StoredValuesTest` on small parts, and `WorkingCopiesTest` | They ran under old rules, which now have code of their own. | They run under today's too. |
| `HeldCallsTest`, on the pace | Small calls passing bulk that a follower's pace holds back | `SteadyStateTest` needs 100 small calls beside 20 of each writer's. It gets 472, and 20 if they share a line. |
| `Bulky` | It takes 100 times its bytes, where a sparse vector took up to 50,000 times. | `MemoryStoriesTest` checks what it takes, and that 48 kinds of sparse merge now take less. Its stories catch a reservation that is cut to 2 KiB. |

## Weaker, and left so

- `AppendLanesTest` went with its rule. An append is now bulk by its length alone, and a story checks the order of lanes.
- Under half of `TaskLevel`'s attempts still check the order of writes, since the others must join waves, whose sums have no order.
- A contribution of the wrong shape failed a large round at once. While a party is missing, that now waits for the 10 s that a round may be held.

## As strict as before

| Check | Why |
|---|---|
| The soak's limit on the log | It was loosened and then restored. The raised limit for bulk had no test at its cap, and has one in `BulkLogStoriesTest`. |
| `RefillBesideReadsTest` | It allows 290 reads where it allowed 200, but only 200 until the last chunk, and it now bounds the gaps between chunks, which is the promise. |
| `StagedRoomStoriesTest` | Parts are no longer staged, so the whole attempt goes through both heaps. The assertions are the same. |
| The story of parts through any nodes | `aWorkerThatChangesHomesBetweenTwoPartsBeginsAgain` has its late copies and its assertions. |
| `TrainingRun` | The count of claims is still exact, and the old round is still drawn. |
| `RandomChains` | After `DROPPED` the outcome is unknown, so an equal call under the same number is a retry, and may get its record. Only such chains are skipped. |
| `FullHeapsIT` | Negative zeros are not left out, and it requires `NO_ROOM`. |
| `StagingTest`, `RestoreTest`, `LiveAllreduceTest`, `SharedResultsTest`, `WholeReadsTest` | They have heavier inputs for the same promises. |
| `HalfRestoredTest`, `LegacyEntryBudgetTest` | They describe old rules, and now say so. |
| `CombinedRunsTest`, on equal states | Kept terms depend on grouping, and `CombinerTest` compares their values. |
| `OverloadedTreeTest`, `DroppedCombinedCallTest`, the failover in `CombiningStoriesTest` | Their counts are as exact, or more so. |
| `HomePilesTest`, `BulkWindowTest`, `PacedLineTest`, `WaveFaultsTest`, `PiledWritesTest` | They carry on their predecessors' checks. |
| `RandomArrays`, `TaskProgram`, `WatchedStates`, `ReplicaAudit`, `ClientSocket`, `ScriptedCluster` | They draw or check more. |
| Python's refused types, `ValueTextTest`, the malformed vectors | Types that became legal gave way to others that are not. |

## The checks that the strict rules replaced

A reader who wrote none of them compared ten of the simulator's checks with 0.4.0's. Two gaps are closed: a lease's user that gets `SUPERSEDED` fails the
run again, and `LessorTest` checks the order of several waiting receivers. A second reader confirmed both, the latter with a planted bug. The other gaps are closed too:

| Check | Now | Shown by |
|---|---|---|
| `LeaseLedger` | A client that closed cleanly has left no long lease behind. | This gap hid a bug. Both clients stopped releasing after ten seconds, or after one while closing. A published trace catches that, and 120 seeds did not. |
| `QueueModel`, on order | Takers are served in the order in which their requests were logged. | Serving the last waiter first fails one seed of 40. |
| `QueueModel`, on missed puts | A take that reaches its limit found no item at that time. | `HistoryTest` |
| `QueueModel`, on unseen grants | Each hides an item only until a term after its last renewal in the log. | `HistoryTest` |
| `SeededRun`, on restores | A restore earns time by its size, and only while it has advanced within a minute. | No bug was planted. |

The checks of order and of limits cover named takes too. A twin's request cannot be told from the original's, so the earliest and latest of all stand for the one
that counted. `HistoryTest` shows both checks. A twin's unseen grant can still excuse one missed item for a term.

## The changes after 353282d7

A reader who wrote none of them compared every changed or deleted test, story, checker and fault scenario with its old form. Every check that was put back passes.

| Weaker | What it had lost | Now |
|---|---|---|
| `HomeNodeTest`, on going back | A client was back within 4 s of its node's restart. The story in its place asked for 9 of 20 within 8 s. | `ReturningClientsTest` needs four fifths of a node's share within 4.2 s, also of pinned clients. A lone client no longer returns, which no page promises. |
| `test_faults.py`, on going back | It no longer had a pinned client, and no Python test sent an invitation. | `test_addresses.py` has both. |
| `UpgradedDataIT` | A blank folder always died at its commit, so none simply joined. | It runs both ways. |
| `EnvelopeWriterTest` | Half of its tries went to a new kind of list. | It has twice as many. |
| `CrowdTest`, on room | The twin that applies a total's members one by one lost its ceiling, rightly, since a total pools what they prepaid. | The total's own charge is checked against the ceiling. |
| `HeapMemoryTest` | It went with its mechanism, and so did the promise that a full heap of 256 MiB outlives a flood of the largest values. | That is [a known issue](../README.md#known-issues). |

| As strict as before | Why |
|---|---|
| `ChainedCalls` | Its keys already had the namespace, so only calls of one namespace are ever compared. An unknown namespace now throws. |
| `OpenSeedsTest` | It only expected three seeds to fail. Their causes have tests that must pass: `SlowLogStoriesTest`, the repeated checkpoint in `RerunStoriesTest`, and `ChainedCallsTest`. |
| `HoldingTest`, on the primary | `PledgeStoriesTest` has the wait for all homes, a silent home, a home that stops merging, and slow totals that are sent once. |
| `NamedClientTest`, `test_reruns.py` | Clones are now tried in both orders. Two tests that pinned bugs gave way to tests of the fixes. |
| `LeaseContest` | `close` may throw, but only after a lease of a day was given up. If it does not throw, that lease must be gone. |
| `ProgramRun` | A third of the workers received and confirmed, until [named clients lost their leases](no-named-leases.md#tests-and-checks-that-changed). |
| `BulkRounds` | Its extra time is fixed in advance, by the bytes of each merge once, so a stall still fails. |
| `CallListTest` | It had come to allow 260 bytes too many for each worker. Bytes must now be equal again, apart from rows and the unused ends of arrays. |
| `CreditsTest` on loans; the tests of running ahead | They went with mechanisms that promised users nothing. |
| `QueueModel`, `Takes`, `LeaseLedger`, `Restoration`, `HeavyKeyStoriesTest`, `PackageRulesTest` | They check more. |

Commit 099e3c94 moved a failing check of homes' turns to a faster link. Two readers agreed that the story was wrong, since its pulls took long enough for a home to be passed as
slow. Turns between equally slow homes are now unchecked.

## The changes after 52ae3a81

A reader who wrote none of them compared each changed test and checker with its old form. The verdicts come from reading, and no bug was planted for them.

| Check | Verdict |
|---|---|
| `SimulatedWorker`, on `EXPIRED` | **Weaker,** and justified. Only a checkpoint may expire, and only once half the time for which records are kept has passed. The worker must still save it or be run again. |
| `ReplicaAudit`, on durability | **Weaker,** and justified. A copied folder counts only while a trusted replica there holds the entry, and each node counts once. If that replica lost the entry and logged it again, an acknowledgement before its sync would pass. |
| `DiskLosses` | No check changed, but there are **fewer faults.** A node counts as harmed until its copied folder is proven, so the next loss comes later. |
| `SimulatedClient` | **Weaker,** and justified by a limit that the promises list. A dead address leads to a live node only for a client whose every node left between two of its connections. That client keeps this help for good. |
| `IdentityStoriesTest`, on the sleeper | As strict in its assertions. It now stalls elections, so that the restarted peer has not seen the copy serve. |
| `WavePullStoriesTest`, `WaveRoomTest`, `WindowStoriesTest` | As strict. The time that they add for the wire is zero in the old run, and the run on limited links is new. |
| `ClientSocket` | As strict. A story that limits a client's calls still gets packets of 1,000 bytes. |
| `RandomLogs`, `RandomOperations`, `Release` | As strict. Every new draw is for format 5 alone. |
| `OwnScoreTest`, `ManyPiecesTest`, `CombinerTest`, `PressureWatchTest`, `RedisConnectionTest` | As strict. Inputs follow new signatures, and the assertions are the same. |
| `test_forests.py`, on a bad shard | As strict. Semicolons became legal, so colons took their place. |
| `PackageRulesTest` | Stricter, since its one exception has gone. |
| `Takes`, `History` | Stricter. Named takes, and takes that asked several times, now have bounds on their order and their limits. |
| `TaskLevel`, `TaskRun` | Stricter. An abort needs a cause, and the winners' ordered writes must all be there. Any worker's lapse passes as a cause, whether or not that worker was harmed. |
| `CallListTest`, `ShapeStoriesTest`, `OldLogsTest`, `ReleasedDataIT` | Stricter. They keep their assertions, and add others or another format. |

## Tasks

| Check | What it had lost | Now | A planted bug |
|---|---|---|---|
| `TaskRun` | Two runs of nine let one failure abort a set, and took any abort for that. | The reason must name a task that threw, or a worker of that set whose lease lapsed. | Counting a running attempt as failed is caught by seeds 11 and 16, of the first 16. |
| `TaskLevel` | Under half of the attempts make ordered writes. | Those writes are also compared with the winning attempts at the end. | Letting a merge go beside the write before it fails only one of 17 runs with tasks, and none of `TaskStoriesTest`. A new story there catches it. |

## The heap's collections, and a task that throws

A model that wrote neither change read both, and ran nothing.

| Check | Verdict |
|---|---|
| `HeapMemoryTest` (f23871f0) | Stricter. Each inflow must still pass exactly once, and the second collection is still due 440 ms after the first. It now also fails if that collection comes in an earlier turn, or if the trickle reopens by 480 ms or is still shut at 580 ms. |
| `TaskLevel.WorkFailed` (8c00a0c6) | As strict. An abort's reason still names the class. The simulated failure's traceback is now one line, so these runs no longer send a long one. |
| `ThrownTaskReplayTest` (8c00a0c6) | New, and it can fail. The hash covers the client's bytes, which would hold each thread's own frames. It also fails if no task throws in 99 seeds. |

The verdicts under "The changes after 52ae3a81" and just before it cover e3fd26f6 (`CallListTest`), d48ae47b (`Takes`, `History`), b34a4574 (`TaskLevel`, `TaskRun`) and dedc72a1 (limited links, `ClientSocket`).

Commit d823a8b0 was read by someone other than its author. With `CI` set it leaves out no test. Without it, it leaves out only those that the interpreter or its libraries cannot run.

## The nineteen checks that had become weaker by 0.5.0

The first mends have had [a second reading](second-readings.md). The later work on 1, 4, 8, 9, 10, 13, 14, 15 and 18 has not.

| | Check | Outcome | Shown by |
|---|---|---|---|
| 1 | `SimulatedWorker` | The excuse went in 4e8278a71. `aCheckpointWhoseRecordIsGoneIsRepeatedAndSucceeds` holds a checkpoint's answer for six times as long as records are kept. | The story gets `EXPIRED` if the client does not repeat it. |
| 2 | `OpenSeedsTest` | Mended earlier. Three seeds' cause is fixed, and `ManyTwinsTest` holds the fourth's. | Reading |
| 3 | Failures asserted as right | The long delete was mended in a22c1fbe6 and 06f559216, and unnumbered Redis takes are refused. The rest have no fix. | Reading |
| 4 | `BulkRounds` | It gets no extra time, and has fewer workers on the narrowest logs. `BulkRoundsCostTest` bounds its logged bytes and its time, with no faults. | Combining nothing fails the first bound, and a window of a quarter the second. `WindowStoriesTest` had missed that window. |
| 5 | Homes' turns | At 1 MiB/s, neither of two busy homes may lead by over three calls of a hundred. | A line that keeps its turn fails. |
| 6 | `SimulatedClient` | A client is led to a member for one connection, and only if it was sent no member's address. One client in eight has a DNS name. | Ignoring the addresses in `MOVE_ON` fails the sleeper's story. |
| 7 | `ReplicaAudit` | A copy loses its credit for an entry that it logs again. It rightly keeps entries that the original had not synced, as is said below. | `ReplicaAuditTest` |
| 8 | `DiskLosses` | A second disk is harmed beside an unproven copy, which is no excuse if the cluster was healthy. Every copy must be proven in the end. Seeds seldom get there, so `DiskLossesTest` wipes a second disk both before and after the cluster is healthy. | A flag that sticks fails that story, and 9 seeds of 24. |
| 9 | `UserTypesIT` on two cores | The full suite's scenario `starved` runs its load on one core beside four spinners, and requires an answer every two minutes. It is not in CI, since it takes minutes and would starve other tests. | It passed twice, at a load of about 100 on 32 cores. Answers stopped for at most 5 s, but single calls took up to 41 s. So starvation alone can make that test slow, and no hang was found. |
| 10 | `StagedRoomStoriesTest` | An unsure worker must also have sent one `finish` over two connections. A new story moves a worker before its only `finish`. | Marking every call after a lost connection as a retry fails both stories. Two plants that leave every refused `finish` unsure fail the old one. |
| 11 | `FullHeapsIT` | The first refused call is repeated after the checkpoint, and must give its vector. | No bug was planted. |
| 12 | `RefillBesideReadsTest` | The refill must end within 500 simulated ms of its last chunk. It takes 280. | No bug was planted. |
| 13 | `LeaseContest` | A close that ends before its client's deadline must have ended every ordinary lease, which [found a bug](bugs/expired-release-is-dropped.md). Some simulated holders keep a lease for three terms after the faults. A put in doubt calls nothing off. | Releasing nothing, and renewing nothing, each fail at least 3 seeds of 24. Giving up after a second fails 1 of 40. |
| 14 | `TaskLevel` | Levels with waves are added to the ordered ones. The onlooker was nearly blind, since its two reads are a round trip apart. `WriteOrder` now looks at each replica whenever it has applied staged writes. | Letting all staged pieces go side by side had passed 24 seeds. It now fails seeds 4, 11, 18 and 19 of the first 24. |
| 15 | `TaskRun` | A lapse needs a fault since the worker joined the level. A last task takes three leases with no faults, beside a second worker, without which a lapse seldom showed. `SparedWorkerStoriesTest` allows no lapse when a bystander is harmed. | Renewing nothing fails all five stories, and 7 seeds of 74. With one worker it had failed 1 of another 74. |
| 16 | `RedisStopIT` | It requires `WITHDRAWN` again, which the port already gave. | No bug was planted. |
| 17 | `Takes` | An item may return only if its `put` was on the wire. Python's test checks the order of the other items. | `HistoryTest`, `ConfirmsTest` |
| 18 | `RandomChains` | It repeats the chain in doubt under its first identities. A call that begins once its namespace was seen gone must not succeed. | `HistoryTest` |
| 19 | `RerunsTest` | It runs 40 programs again. | |

Five things stay as they are, because a stricter check would fail sound runs.

- **A seed does not bound the bytes that are logged (4).** Merges are combined only if they come together, and each failover logs retries again. A sound run may log every merge singly, and more than once.
- **A copy keeps its credit for entries that the original had not synced (7).** Copying reads the page cache, and the copy's files are durable, so it really has them. It counts only while a recovered replica there holds the entry.
  One that had not reached the files is not in its log, and loses the credit when it is logged.
- **A close that runs to its client's deadline is exempt (13).** The manual promises no more than that wait, and the leases' group may be down for all of it.
- **In a seed, a fault at any node excuses every worker's lapse (15).** Renewals may pass through a junction, which any node can be, and two drawn setups of three use junctions in small clusters. A silent junction can take 1.5 s to be given up, which is the whole lease.
  The stories use no junctions.
- **Beginnings are not recorded once a namespace was seen gone (18).** Refused calls use no numbers, so later calls carry the same ones, and a beginning could be put down to the wrong call.
  Nothing is lost by that: such a call counts as never begun, so the history fails if it succeeds, or if a read shows its effect.

`OldPipelinesTest` does check that a refused trial leaves no snapshot, and fails if a trial may save.

A flag now tells `Takes` that a record has no frames. Two stories in `HistoryTest` had relied on the empty list, and now set it.

`Takes` became **weaker** in one way. A take whose one request was sent twice, and that ended `DELETED`, may have held an item meanwhile. The check
had not allowed that, which failed seeds 1100006323 and 1100008425 at ace5b33df.

The check of a slow close gave one false alarm, in seed 1200014478 at 4a477bcc2. That close ran to its deadline, but the simulator took the end of
its spare connection for the client's own. `SimulatedClient` now tells the two apart, and the seed passes there with that change.

## The last changes before 0.6.0

Every change to a test or checker after d87229072, up to e61efda86, was read by someone who had not written it. No simulator excuse, seed or limit changed.

| Check | Was the old one wrong? | Verdict |
|---|---|---|
| `WorkerProcesses`, on `NOT_SENT` (8b50a241c) | Yes. A deadline passes in a frozen process. | **Too wide, and now narrowed.** One long freeze excused any later `NOT_SENT` of that run. The error must now be the deadline's, and the run must end within 30 s of its thaw. Two runs were planted whose node never answered. The one frozen inside its call was excused, and the one frozen before it failed the check. |
| `TaskSetTest`, on a lost open task (c11832b59) | Yes. Its false was the bug. | Naming two tasks tells as much. Two checks were missing and are added: a done task gives false, and so does another worker's open task in a log of version 5. |
| `StagingTest`, on an overfull node (untouched) | No | **Weaker, and now repaired.** Since c11832b59 its renewal gave true even with no lease. It names two tasks now. |
| `PausedLeasesTest` (c11832b59) | No | It is stricter, since the old expected failure must pass. The new one passes with a lease of a second, so it fails for its stated reason. |
| `BulkWindowTest` (a1f886816) | No | **Weaker, and now repaired.** It passed in its own narrow width, so it no longer checked the node's. It now requires a quarter on three heaps. |
| Seeds with tiny budgets (a1f886816) | No | **Weaker, and left so.** They no longer narrow their windows, though seeds with the usual budget do. The change has no effect on a real node's defaults, so the mended seed says nothing new about those. |
| `RerunStoriesTest` and `test_reruns.py`, on releasing a confirmed item (d225f0b3e) | Yes. They required the very answer that counts an item twice. | They are as strict. They require one exact refusal, of a checkpoint too, and after `resume` the same item and then the next. The story also runs with a key. |
| `test_items_counted_once.py` (d225f0b3e, a510e4d43) | No | Three marks came off, and the assertions stayed. |
| `LikePlainObjectTest` | No | Two marks came off, and their cases are rows of tests that are as strict. The row for `cents *= 100` must still be refused, but its message names only the field. Without their marks, the seven new expected failures each fail for their stated reason. |
| `DrainStallTest`, `OfferedCallStoriesTest`, `ReleasedDataIT` | No | Code moved to helpers and cases were added. Every assertion stayed. |

Each row of the README's table of known issues has an expected failure. The clause about a proxy that demands a client certificate has none of its own.

The new Python tests of signals, items, retried jobs and renewals passed twice on two cores beside six spinners, and four times each while nodes were paused at random. Those of forests, shards, modules' versions and the pace of renewals passed once.
The test of a very large item took 31 s on those cores, so its calls now have a deadline of 120 s. It checks no speed. `DrainTest` waits for 15 real seconds, but no delay can change its outcome.

## The last changes before 0.7.0

| Check | Was the old one wrong? | Now |
|---|---|---|
| `TaskRun`, on a team during `upgrade finish` | Yes. In seed 3270011939 at 1ed6fefe a team began 3 ms after the directory had raised the version, through a node that had not heard of it. The manual promises teams once the command has ended. | A worker that began while the command ran, and gets exactly that refusal, begins again. Its level is checked as before, and any other refusal still fails. |
| `hostsThatAreWeakInSpellsDoNotGoOnTakingTurns` | It ignored its first 48 s. | Each of those spells may move the place once. |
| `ExactlyFiveNodesTest`, on the growth | It allowed any further line in the status. | Only a hand-over of primaries may stand beside the expected line, and it must end. |
| `ProgramRun`, on a named `receive` | No. This release's clients refuse that call, so the simulator cannot make it. | Nodes still accept it from clients of 0.6.0. It [reaches them as a `take`'s does](no-named-leases.md#what-a-node-refuses-nothing-new), and the programs still take. |
| `WatchedStore`, on a replica that gives up its trust | Yes. In seed 3290009139 at e484bfdc a follower synced and acknowledged an entry while trusted, and then heard of a copy of its folder. The primary's own sync ended 4 ms after that, and it committed. The check meant to allow this, but noted trust only when a record was saved. | Trust is also noted whenever the node learns of a sync, for what that sync covered. |
| `ZoneAudit` | Yes. In seed 3290010450 at e484bfdc a node wrote old entries again to free a segment, and a change of plan 7 was judged by plan 18. | A change is judged when a machine first logs it. |

Readers who had not written these changes checked them. With the last two, the old and new checks failed on the same seeds for three planted bugs: an untrusted acknowledgement that counts (64 of 200), one that is sent before its sync (27 of 30),
and a swap that ignores zones (6 of 141). That reader also asked that a repeat be told by its bytes, which it now is. The reason why the first seed's commit is safe was read through for three voters, and not for five.
