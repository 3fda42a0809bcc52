# Noticing that a group has gone back

Nodes that boot from snapshots of their disks see a power cut, so only a client can tell. In 0.4.0 it kept the write counts of the last three
nodes that its home had heard, and two had to fall short. `LargeClusterGoneBackTest` showed a home outside the group, which had heard only the primary.
The check also rested on 3 s of silence. It asked about disks, and the question is about logs.

## What was built

A leader's first entry carries 32 random bits, which with its term name an era. Results say which range, era and index they come from. A client keeps
the latest for each slot, and when the era changes it holds the result and asks where the earlier one ended.

Eras and the [rule of addresses](cluster-id.md) together added about 2,200 lines to the product and deleted about 900, so they did not make it smaller.
The options below were weighed on paper, and only the chosen ones were built.

| Choice | Taken | Not taken |
|---|---|---|
| Where the random part goes | In the entry that begins the term. Reads already wait for that one. | An entry of its own, before which a new primary could answer a read under the old era. |
| Where the table lives | In the snapshot's header, so backups, digests and old logs know nothing of it. | In the state, which a restore would have had to clear. |
| Who compares | The client, since shortcuts give it several connections. A relay does it for Redis clients, with the same class. | The home, from bytes that the client hands back. It misses what came by another connection. |
| On the client's wire | A frame before results: 9 bytes, or none if the last result came from the same entry. A label stands for the range and era. | About 17 bytes in every `REPLY`, which every reader of replies would have had to skip. |
| A failover's questions | A range names the era before its own, and that one's end, so one failover needs none. For sleepers, each relay reads the table once for each new era. | A read for each client. Or always asking, which was built first and [slowed every failover](failover.md#slower-than-040-and-why). |
| An era that the table of 256 has forgotten | Counted as whole, [until 0.6.0](bugs/sleeper-misses-going-back.md). | An alarm, which would stop a sound client that had slept. |
| The default namespace | Is closed like any other, and `namespace reopen` opens it. | Never closing it, since it cannot be dropped. |

A node answers a worker's call of tasks from several calls of its own, so that answer names the latest entry of each group that the call touches.

## Cost

Three nodes on three cores and 500 workers on a fourth, four runs each, in turn, on a machine that was busy with builds. The runs differ more than the builds do.

| | Before | With eras |
|---|---|---|
| `bench hot`, calls a second | 33,599; 35,666; 41,274; 44,253 | 39,517; 39,038; 35,367; 41,569 |
| `bench round --bytes 1024`, median ms | 43.4; 46.6; 41.3; 56.2 | 41.0; 48.2; 45.9; 45.4 |

A flight recording of the nodes is sharper. Code for eras was on 91 of 3,411 samples of Java code in `hot`, and 174 of 6,175 in `round`. That is under 3%,
and leaves out system calls. The clients were not profiled, and the Python client was not timed.

## A false alarm

At first a frame of its own defined a label, and each group had one label. I had assumed that one frame's sources are of different groups. But a
chain's first result can come from a new child under its parent's era, and its last under the child's own. Both indexes were then read as the child's, and at the next split that
era seemed to have ended too soon. The simulator found it in about one seed of 200. Labels are now defined where they are used, so no collision can matter.

A wrong index shows only if the client calls again after another change of era. So a scratch build also compared every index that any client was told
with every end that any replica recorded. It found nothing in 1,200 seeds, with 107,154 questions. Three of those seeds failed otherwise: two crowds never found room to wait, and one
simulated worker was given two clusters' ids.

## Planted bugs

`EraStoriesTest` caught each of these.

| Bug | Story |
|---|---|
| A child inherits no eras; a refill drops them; a restart drops them; an era ends one entry early | `aClientThatSleepsThroughFailoversSplitsAndMovesIsNotAlarmed` |
| The index is not compared | `aLossIsSeenAfterTheGroupHasWrittenMoreThanItLost`, and six more |
| The random part is 0 | `aLostEraIsNotMistakenForTheOneThatHasItsTermNow` |
| Reads have no source; shared results have none | `aClientThatHasOnlyReadIsAWitness` |
| A chain's held replies have none | `soIsOneWhoseChainEndedInAnotherGroup` |
| Tasks' answers have none | `soIsOneWhoseTaskWroteThere` |
| The mark is left out of snapshots; out of splits | `theDefaultNamespaceStaysClosedThroughSplitsAndMovesWhileOthersCanBeCreated` |
| Answers are not shared | `aFailoverCostsTheGroupAReadForEachRelayAndNotForEachClient` |
