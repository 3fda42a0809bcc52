# Two homes pulled one result from each other

**Found by** the simulator, in seeds 900031280 and 902054895 on da6a2399.

**How it showed.** Workers saw a set of tasks end, and never finished reading its map. The cluster was healthy and idle.

**Cause.** A long result is only named in its replies, and a home pulls it from the junction that passed them on. A junction that is already pulling the same result lets the
asker wait for that copy. While ways were changing after a partition, B's replies came through C, and C's through B. Each waited for the other. A pull has no deadline for as long as
its server says that it is being served, and both said so. The result also filled each node's room for pulls, so every later long result queued behind it.

**How it was traced.** The trace showed nothing, since nothing happened. We printed every object of every node at the moment of failure, by reflection, and counted them by class.
Two `Pulls.Asking` stood out in an idle cluster.

**Fix.** A node that is itself pulling from a junction declines, and the asker goes to the primary. The holders that a primary names form a tree, so every ring needs a pull from a junction.

| Option | Why not |
|---|---|
| Decline only the node that is being asked | It misses rings of three. |
| Decline unless the pull is from the primary itself | A junction that is far in a heavy result's tree would send all its homes to the primary. |
| A deadline for pulls | It must allow for the slowest link, so the hang would still last minutes. |

**Cost.** Behind a detour of two junctions, the primary may send one more copy. This was not measured.

**Test.** `CrossedDetoursTest`.
