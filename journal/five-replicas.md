# Five replicas, and the repair of a dead zone

## The problem

With three replicas, a node that reboots cannot prove its disk while a partner is dead. On nine nodes, that left 20 of 96 counters silent until an operator
ran `trust-disk`. A dead zone made it worse: the cluster waited ten times `--repair-after` before it rebuilt anything, and a reboot in those five minutes silenced 33 of 96.

A witness, which stores no data, was ruled out on paper. To be safe it must sync before every commit that the third replica lacks, record votes and confirm reads, which makes it a voter with a second protocol.
Raft already counted voters, so the work was in placement.

## Decisions

**The count is one bit of the map's first byte.** A field of its own would have changed every map of version 7. With the bit, a cluster of three sends the bytes that it sent before:
200 seeds of the simulator gave equal trace hashes before and after the change.

**A change of the count is a change of the roster.** Plans and the checks of drains already carry the roster's version, so those made for the old count are void with no new rule.

**The fourth voter waits for the fifth.** Four voters in three zones stop with the zone that has two. Promoting each learner as it caught up would have left groups like that for as long as the second copy took.
Now both are promoted one after the other, and the window is two commits. Closing it needs joint consensus for two additions at once, which means a new kind of membership. That was not built.

**Newcomers are chosen by zone too.** If all five nodes of a plan are new, the first two to catch up can be in the zone of an old voter, which makes three. Crowding is counted in pairs, since 3/1/1 and 2/2/1 have equally many repeats.

**A third replica in a zone has a high price, and is not forbidden.** A ban would put every group on the last node of a zone, however large the cluster. Zones of 4/2/1, 8/2/2, 6/2/1 and 20/20/6 nodes get no majority.
Relieving a crowded node never adds a third.

**`replicas 3` asks only that all replicas are caught up,** and not that the cluster is healthy. A growth that has run out of room is never healthy, and going back must be the way out of it.
For the same reason a shrinking group may start its move without room, since it drops voters first.

**`safe-to-stop` allows one dead node beside the stop, but waits for one that is catching up.** Three of five are the margin that two of three are. Without the wait, a rolling restart would always have two nodes out.

**A dead zone is repaired on time** if the silent nodes are all in it, and it has under half of the nodes. The first form lacked the second condition, so a cluster whose nodes all name one zone would have lost its patience with partitions.
The price is that a cut of one zone for over `--repair-after` copies a third of the replicas. `HousekeeperTest.aPartitionOrAMassRestartMovesNothing` cut off exactly one zone, and now cuts across zones. So does the test that the long wait ends.

## What the simulator found

Seed 3200000677 shrank five voters in two zones to three. It dropped two first, as it always had, and so passed through two in one zone and one in another, although the plan had three zones.
The last drop now waits for the missing zone's voter (`ShrinkingZonesTest`).

After that fix, 1,520 seeds that draw the count were run, from 3200000001 on. Over a hundred recovered from two lost disks of five. One failed: in seed 3200004444 a set of tasks never ended.
Its cluster was healthy with three replicas for the last 145 s, while batches of tasks were staged, decided and discarded about 17 times a second. The cause has not been found.

## What five cost

[The figures](../docs/performance.md#five-replicas) are of six nodes on one machine. The round did not change by more than its runs differ, since only sums are replicated. Small calls lost 13% of their rate.
Not measured: real networks, where the primary's doubled bytes count, and large rounds.

## When five nodes are not left

A node was given up only if as many as the count of replicas were alive. So if one of exactly five died during the growth, nothing moved, and groups that had not yet grown kept two working voters for good.
Two deaths after the growth also left no margin, where a cluster of three replicas would have mended itself.

| Option | Verdict |
|---|---|
| Use all four nodes | Four voters bear one failure, as three do, and stop with the zone that has two of them. |
| Go back to three whenever a fifth node is missing | Every long reboot would throw copies away, and make them again, for no gain in margin. |
| **Go back to three only if some group could not bear another failure** | Chosen. A group that is moving counts as such a one, since the map does not know its voters. |

The count in the map stays five, so the groups grow again when a node returns or joins. Until then the cluster is not healthy, and says why. Both stories of `ExactlyFiveNodesTest` failed before the change.
