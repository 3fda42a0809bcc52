# Planted bugs

A simulator that passes proves little until it is seen to fail. Twenty protocol bugs were planted one at a time in a scratch
copy, and `muster simulate --runs 3000` ran from seed 1 until its first failure. Times include the JVM's start, on 3 or 4
threads of a very busy machine. Without a bug, the same build passed seeds 1 to 1,000, and seed 2,962.

"At first" is the failing seed in an earlier build, which had no probes and no durability check. Three bugs were planted in a
cruder form then, and have no figure.

| Bug | Change | At first | Seed | Seconds | Caught by |
|---|---|---|---|---|---|
| A backup acknowledges before its sync | `Follower`: `return Math.min(state.durableIndex(), Math.max(matchedIndex, state.commit()));` becomes `return Math.max(matchedIndex, state.commit());` | 69 | 3 | 2 | Durability |
| The primary counts itself before its sync | `Leader`: `quorum(state.durableIndex(),` becomes `quorum(log.lastIndex(),` | 82 | 4 | 2 | Durability |
| Vote while recovering | `Election`: `state.isTrusted() && request.term() == state.term()` becomes `request.term() == state.term()` | 36 | 11 | 4 | Invariant: a committed entry is never replaced |
| Trust an old disk | `RaftState`: `return trustedLineage == host.lineage();` becomes `return !lost;` | 33 | 4 | 2 | Invariant: a committed entry is never replaced |
| Read without a quorum | `Primary`: `&& reads.getFirst().round() <= confirmed` is deleted | 1,124 | 22 | 7 | Linearizability |
| Read before a commit in this term | `Leader`: `return Math.max(state.commit(), firstIndex);` becomes `return state.commit();` | 15 | 2 | 2 | Linearizability |
| Records left out of a snapshot | `SavedClient`: `recordsLeft = client.records.size();` becomes `recordsLeft = client.waits > 0 ? client.records.size() : 0;` |  | 4 | 2 | Digests |
| Records lost in a split | `Clients`: `(record.slot >= firstSlot ? copy.records : kept).add(record);` becomes `if (record.slot < firstSlot) kept.add(record); else if (record.form == CallRecord.PARKED) copy.records.add(record);` |  | 14 | 5 | Training run |
| Floor not kept | `Group`: `client != null && call.sequence() < client.floor` becomes `client != null && false` | 6 | 10 | 3 | Training run |
| Horizon ignored | `Group`: `generated && call.stamp() < clocks.horizon` becomes `generated && false` | 78 | 93 | 11 | Linearizability |
| Commit an earlier term's entry | `Leader`: `agreed >= firstIndex && agreed > state.commit()` becomes `agreed > state.commit()` | none of 3,000 | 2 | 2 | Durability |
| Two membership changes at once | `Leader`: `&& state.committedMembership().version() == log.membership().version()` is deleted | 2,929 | 2,962 | 84 | Invariant: a committed entry is never replaced |
| A split's child is always trusted | `Replica`: `recovery == null && splitIndex > parent.trustedAfter();` becomes `true;`<br>`Replica`: `firstLife ? parent.trustedLineage() : 0, 0, parent.lost()` becomes `host.lineage(), 0, false` |  | 180 | 34 | Invariant: a committed entry is never replaced |
| Drop a namespace without the seal | `NamespaceDrops`: `step.sealed() ? "drop" : "seal"` becomes `"drop"` | 34 | 459 | 33 | End of a namespace |
| The client restamps a retry | `Call`: `identity == Identity.GENERATED && !retry` becomes `identity == Identity.GENERATED` | 448 | 93 | 12 | Linearizability |
| Vote for any log | `Election`: `boolean advanced = !request.last().isBefore(state.log.last());` becomes `boolean advanced = true;` | 4 | 3 | 2 | Linearizability |
| Recover on one witness | `Recovery`: `testimonies.keySet().containsAll(witnesses())` becomes `(witnesses().isEmpty() \|\| !testimonies.isEmpty())` | 261 | 1 | 4 | Invariant: a committed entry is never replaced |
| Count a recovering backup's acknowledgement | `Leader`: `feed.trusted ? feed.matchIndex : 0` becomes `feed.matchIndex` | none of 3,000 | 15 | 6 | Durability |
| Vote twice in a term | `RaftState`: `return votedFor == node;` becomes `return true;` | 5 | 4 | 2 | Invariant: a term has one leader |
| No check that the group owns the object | `Group`: `if (slot < start \|\| slot >= end) {` becomes `if (false) {` | 8 | 4 | 3 | Linearizability |

## What had to be strengthened

Two bugs survived 3,000 seeds. Each does harm only after several more faults in an exact order, so the durability check now
looks for them at the source. A primary that is the first to answer from an earlier term's entry must have an entry of its own
term on a majority. And a copy on a replica that is still recovering does not count towards a majority.

Two membership changes at once is still the slowest to catch, at about 3,000 seeds. It needs a partition in the middle of a move.
`ReplicaTest.m1_aDeadVoterIsReplacedOneStepAtATime` tests the rule directly.

The seeds had not found two real bugs that a review did: a deposed primary that vouches for a wiped voter (`recovery.md`), and one
entry that exhausts the heap (`exactly-once.md`). The simulator's values are small, and its deposed primaries sleep for less time than a move takes.

## Combining, shared results and the bulk lane

Seventeen more bugs were planted, one at a time, in the paths that carry a round's bytes. Each met the unit tests and stories
of those paths. Those marked * also met the 150 seeds of `SeedsTest`.

| Bug | Change | Caught by |
|---|---|---|
| A member that has run is added again * | `Group.applyCombined` checks only that members are independent | Seed 1, four stories, unit tests |
| Two copies of one call are both added * | `Group.areAllNew` does not check that they are | Seed 32, `CombinedCallsTest` |
| A junction or primary keeps the members but loses their total * | `OpenCall.add` absorbs only a client's own call | Seed 1, four stories, `CombinedRunsTest` |
| A total points into the read buffer * | `OpenCall.append` does not retain it | At first nothing; now seed 1 and the stories |
| A resent member "did not happen" * | `ClientCall.mayHaveRun` ignores its combined call | The story of a lost reply and a dropped namespace |
| A logged probe is not answered * | `CombinedRuns.apply` returns at once | At first nothing; now `DroppedCombinedCallTest` |
| Parked members share one number * | `Group.recordMembers` omits `parkNextMember` | At first nothing; now seed 35 |
| Shared results share one id * | `SharedResults.remember` does not raise it | Seed 2, two stories |
| Members probe while their combined call is resent | `CallSender.send` waits only the first time | At first nothing; now the failover story |
| A shared result is carried with every reply | `SharedResults.send` ignores who holds it | Two stories |
| Small entries overtake a large one | `AppendLanes` goes by size alone | At first nothing; now the lane story |
| A member is sent back for ever | `RelayCombiner` ignores the client's record | Two stories |
| A relay's own resend marks its clients as reruns | `CallRunner` believes every `REPEATED` | The failover story |
| A rerun that only merges is never noticed | `Group.applyCombined` does not report repeats | The rerun story |
| A total grows without limit | `OpenCall.FULL_BYTES` is a hundred times larger | `HomeCombinerTest` |
| Relays add to a total without its lock | `OpenCall.add` is not synchronized | `HomeCombinerTest`, on four threads |
| A bulk thread reads on while the node is busy | `BulkLinks` takes no permits | `LinksTest`, on real sockets |

Five survived at first. The simulator never used a read buffer twice, so it now overwrites each one. Its workers seldom met at
an allreduce on one node, so the stampedes now do. No story had a probe that found no record. Two stories asserted too little.

Three of the five first looked caught, since `SeedsTest` failed. It failed only because a rare path had not been taken, with or
without the bug. Read why a test failed before counting it.

A review found three bugs that no seed had, as the simulator's values are small and its queues short:

- Calls of `merge-all` with different keys added up without limit. Past 64 MiB the entry would fit no packet, and so stop its
  group. A total now takes no more once it has 17 MiB, and one that still comes to over 48 MiB is dropped.
- A client's refusals were forgotten after ten seconds. A copy that waited longer in line was combined again, and could be sent
  back for ever. Only a new call ends them now.
- A rerun worker that made no small calls was never noticed, and had the other members sent back in every round.

Two runs of one worker that keep in step can still have the other members of their combined call sent back up to three times.

## Cohorts

Nineteen bugs were planted, one at a time, in shared operations, named clients' tables and the holding of totals. Each met the
unit tests and stories of those paths. Nine survived those, and now have a test each. Only the two marked * also met 150 seeds.

| Bug | Caught by |
|---|---|
| A call takes the origin or the fingerprint of the one before, or an earlier operation (three bugs) | `EnvelopeWriterTest` |
| A call after a copied run shares an operation | At first nothing; now `EnvelopeWriterTest` |
| Retries share an operation * | At first only seed 79; now `EnvelopeWriterTest` |
| A checkpoint keeps records, or their shared results (two bugs) | `PositionalClientTest`, `PositionsTest` |
| A split leaves a client's records behind * | At first only seeds; now `PositionalClientTest` |
| A closed worker is waited for; a chain with a short limit is held; a miss does not halve the patience | `CohortStoriesTest` |
| A wait that was given up is waited for; a contribution with a short limit is held | At first nothing; now `CohortStoriesTest` |
| A primary never loses patience, or never logs a late fleet's totals (two bugs) | `FleetTotalsTest` |
| A node or a primary holds without bound; relays are not woken; a primary does not count workers | At first nothing; now `HoldingTest` |

A review found one real fault. A call may add twice its size without being charged, since its place in the log pays for that,
but a call that shares an operation has almost no place there. A thousand equal puts of 100 KB made 135 KB of log and 100 MB of
state, of which 391 bytes were charged. Only operations of up to 256 bytes are shared now.
