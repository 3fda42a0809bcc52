# Rounds' times across an outage

## The problem

Three Python workers ran sets of tasks, and three more a barrier, while two of three nodes were frozen for 8 s. One run of each build:

| | At the workers | `explain` | Blamed |
|---|---|---|---|
| 0.6.0, the set | 8.57 s | 0.661 s | the node that stayed up |
| 0.6.0, the barrier | 8.41 s | 8.362 s | the node that stayed up |
| Now, the set | 8.46 s | 8.432 s, with an outage of 7.831 s | the two frozen nodes |
| Now, the barrier | 8.20 to 8.22 s | 8.181 s, with an outage of 7.642 s | the two frozen nodes |

There were five causes, of which the report had guessed the first.

1. Sets, tasks' ages and first rounds were timed by the group's clock, which stands without a primary so that leases survive an outage.
2. Barriers used the cluster's time, but left out any gap of over 30 s, as [a step of a wall clock](bugs/clock-step-ages-waits.md).
3. An entry bears the time at which it was logged. If the outage held up the last arrival's commit, the next round got the blame.
4. A thawed node had seen nothing of the outage. It then found its links closed and its pulses late, and blamed the survivor.
5. Nothing of this was in a snapshot, so a restart lost the last round and the starts of those under way.

## The clock

| Option | Verdict |
|---|---|
| Let the group's clock run on | No: every lease and wait limit would expire in an outage. |
| A second time stamp in every lease and set | It changes saved objects and their charges, for monitoring alone. |
| **A list of standstills beside the clock** | Chosen for tasks' ages. It keeps the 32 longest, and the reader adds those that came after a claim. |
| **A start for each round, in both clocks** | Chosen for rounds. The list alone cannot tell whether an event came just before or just after a standstill, if the group's clock did not move between them. The same table finds the half-arrived barriers. |

## A long outage, or a step of a wall clock

The log shows the same for both. We first meant to count any gap that follows an election. But a primary and a follower that thaw together
need hold no election. Only the primary knows, from its monotonic clock, so it logs an empty entry with the cluster time 0 before such a gap.
A new primary does so too, which mistakes a step for an outage if the group was quiet from the step to a failover.

## Which round met the outage

A primary that applies an entry half a second or more after its logging ends the entry's rounds then. A new primary cannot know whether its
predecessor answered, since followers hear of a commit only with the next message. So it does this only if it logged the entry itself, or was frozen
at the time. Otherwise the outage goes to the next round, which is right whenever the old primary had answered.

Replicas now differ in these times. The first version let any primary report a round of the last two seconds. In the simulator the old primary got
its group back at once, and its 343 ms reached the directory before the true 8,012 ms. Now a node reports no round with an outage that ended before
it took office, and the directory keeps the longer of two reports that begin together.

## Who was down

Each node that starts or thaws tells its partners so for three seconds, and blames nobody meanwhile. A round with an outage is reported after those
three seconds. The first version spared only thawed nodes, and the simulator showed restarted ones blaming the survivor for a closed link too.

The outage's length is not simply the time for which the group's clock stood, since a quiet group also loses all the time since its last entry. It is
the lesser of that and the time in which the reporting node knew of no primary. The node's own absence counts only if a majority was down.

## Through a restart

Sending every last round to the directory would log an entry for each busy run several times a second, and would miss the default namespace.
Instead a snapshot of version 7 has an entry of about one chunk at most. It is written after the digest is taken, because replicas differ in it.

## Slow and dead workers

The first holder of a task that needed another attempt is named first. It used to be lost if its lease had lapsed and the rest of its batch went to
others. Its renewals tell a slow worker from a dead one, but only once one is due: with the default lease of 10 s, a duplicate that wins within
about 3 s leaves it open, and `explain` says so. The worker's home does see its connection close. Passing that on needs a new call to the set, and is not built.

## The page

The page's data may take seconds when other nodes are down, so a short limit on that request would cry wolf. A second loop asks `/health` every
half second, with a limit of 2 s. In one run on a busy machine, Chromium showed the warning 2.2 s after the freeze. The search goes to the node, since the list is cut at 100 runs.

## Tests

`OutageTimesTest` has six kinds of outage, three kinds of round and two lengths, and holds each time to 50 ms of the simulator's clock.
`OutageTimesIT` freezes and restarts real nodes, and bounds each figure by times that it measured. It does not require that the survivor goes unnamed,
since a busy machine can really stall it. `RoundTimesTest` replaces the test that a round from before a snapshot is not timed.
