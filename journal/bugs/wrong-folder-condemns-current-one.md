# A wrong folder kept out a current one

**Found by** the independent test of the identity fixes, and the second symptom by the simulator, in seed 113004816 on b34306d8.

**How it showed.** Two of three nodes ran on empty folders for a few seconds. One then got its current folder back, and the other refused it.
No group had a primary, although two disks were sound, and `status` advised a salvage. Version 0.3.0 served here.
Two old copies did the same in the simulator. In the seed, a newcomer had met a stray that held nothing, and refused the true folder once they shared a group.

**Cause.** A node recorded any process that held nothing, so two empty folders recorded each other. Two old copies did so as partners. Such a watermark
outlived its holder's start-over, and spread to the group. Since 58e0a925, one partner's refusal ends a folder's trust.

**Fix.** A process that holds nothing is recorded for that alone only if the map gives its node no replica, so that it can never serve.

A folder that is known to be old holds its peers only to runs that have served. It knows that when it has not served itself, and a third node, which shares
its data and which it has accepted, refuses it. When it starts over, it forgets the other runs for good. That is safe because its replicas count as
lost by then, and an empty disk in its place would know still less.

| Also weighed | Verdict |
|---|---|
| Record no process for holding nothing | Tried. A node with no replicas was then never recorded, so nobody noticed that its folder had been emptied. |
| Only overlook the strays, and forget nothing | Tried. The old copy started over on the true folder's vote before it had judged that folder, and then refused it. |
| Ignore a refusal from a node that has lost its data | It may know of a run that served. And its watermark would still spread. |

**What is left.** An old copy that has yet to hear from the third node still refuses the true folder, which then loses its mark. The refusal is
taken back once the third node has spoken, but the true folder then needs `trust-disk`, as after a reboot. `norOneThatCannotKnowThatItIsOld` showed it. It has [since been fixed](../disks-by-numbers.md).

**Cost.** A node that starts over shakes hands again with peers that have not served, and writes its watermarks once more.

**Tests.** `TwoWrongFoldersTest`, and `BystanderStoriesTest.soCanOneThatMetAStrayWhichHeldNothing`. The latter has an empty stray, where the seed had one that had started over.
