# The simulator did not go where the worst bugs lay

**Found by** the review of the fault tests, which compared them with the losses of data that the independent tests had found.

**How it showed.** It ran no restore, gave all nodes the same budgets, and harmed no disk while a group had under three voters. A replica loaded a snapshot only
at a restart or a refill.

| Added | How |
|---|---|
| Restores | One seed in twenty ends by loading a copy of its groups into a new cluster, under faults. The copy has a vector of several parts whose exact sum begins late. The calls are the command's, but the code that sends them is not. |
| Unequal heaps | In three seeds of ten, each machine's budgets are 1, 2, 3 or 8 times the least. The size of a heap's regions cannot differ within one JVM. |
| Snapshots at different points | So is the log that sets off a snapshot. And in one seed of four, each replica has a twin that is loaded from its snapshot at every audit, gets the same entries, and must have the same digest at the next. |
| Small groups | One disk of two is harmed, and every promise must hold. Some seeds harm a sole voter, which may then refuse calls for good. Preparing a sole founder again is not drawn, since that is how a new cluster is made. Nor is a copy of its folder from before it first served, which is the same thing. |

At first, each batch of a restore went whole to every part of a group that had split, as the command's do. With 32 parts and pieces of 1 KiB, that had not
ended in the time allowed, so for a while each part got only what it owns. That spared the groups the pieces that they must pass over, and the batches are whole again.

**What it showed.** [A slow batch was never answered](slow-restore-batch-never-answered.md), [a founder of two never came back](late-founder-of-two-never-joins.md), and
[a stray copy turned clients against a sole node](stray-copy-turns-client-against-sole-node.md).
And [a founder on an early copy ignored `--join`](lone-founder-ignores-join.md).
