# A bystander's late refusal turned one old disk into two

**Found by** the simulator, in seeds 50061496 and 61058693. Its check had then been loosened to pass them by a salvage, which the review of
the fault tests' history noticed.

**How it showed.** A node that shares no group with B had met a stray copy of B, or a later self that never counted. B's partners accepted B's
folder, and it served. Much later the bystander met it and refused it, just when B had rebooted and another disk was old. B reported itself
lost, `trust-disk` was refused, and only a salvage was left, though B held every confirmed call.

**Cause.** A watermark counted for ever, even after the groups had gone on without the folder that it was of.

**Fix.** A trusted node notes the cluster time after which all its partners have answered it and accepted it, and keeps that on its disk. A peer
notes when it last saw the node's watermarks move. One that votes in no group with the node drops its watermarks if the first time is more
than a second after the second. A node that is trusted in all its groups does not start over for a bystander's sake.

| Also weighed | Verdict |
|---|---|
| Ignore bystanders whenever a trusted partner accepts the folder | `trust-disk` would then be taken for an old copy although a running node knows better. |
| Let any established process overrule a bystander | A frozen original is established too. And it does not last through B's reboot, which both seeds had. |
| Let fellow voters drop watermarks too | Cluster time can go back when all nodes restart, and their word is what keeps data safe. |

The simulator's checks are back as they were: a late refusal is a harmed disk only while no other is, and the work must finish without
a salvage. One seed in five that has room also ends with most of a group on old folders (`OldFolders`), and accepts a refusal but no old answer.

**Cost.** Two small records, written only along with other writes.

**Tests.** `BystanderStoriesTest` has both seeds as stories, and one in which the bystander's refusal must stand.
