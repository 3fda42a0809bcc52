# `--drain-on-stop` did not end beside a dead node or a full disk

**Found by** the independent test of the operator's tools: `upkeep/dead-node-blocks-drain-on-stop` and `upkeep/drain-onto-full-disk-never-ends`.

**How it showed.** After SIGTERM the node went on running, with no replica moving. It would have waited for an hour.

**Cause.** Each survey that was answered counted as progress.

**Fix.** The drain is blocked if each of its remaining moves needs a node that does not answer, or one that says it has no room for a refill. After 15 s
of that the node stops, and says why. Counting moved replicas instead would give up a sound move that takes longer.

**Tests.** `DrainIT.aNodeThatCannotDrainBesideADeadOneStopsAndSaysWhy`.

**The case no longer measures,** probably because it sizes its disk by the space in use, which now includes the room that a node holds in advance.

A copy that leaves 30 MiB free instead of 140 measures and passes: the node stopped after 16 s.
