# `status` exited with 0 while the node with an outvoted copy was down

**Found by** the independent test of the operator's tools, as `status-forgets-outvoted-copy-of-down-node`.

**How it showed.** `status` exited with 1 while that node ran, and with 0 once it was stopped. A drain would have ended the warning for good.

**Cause.** Only the node itself knew of its file.

**Fix.** A node announces in its entry of the cluster's map whether it keeps such a file, and `status` goes by that entry while the node does not
answer. `drain` refuses a running node that keeps one. A node that is down can still be drained, or a lost machine would fail `status` for ever.
Failing whenever any node is down was not chosen, since scripts of 0.5.0 rely on the 0.

**A node that dies first.** The announcement needs the directory, and takes a moment. If the node died before it, only its peers remembered the difference, until their
group was repaired and agreed again. This was found by reading. So a replica that has seen a peer outvoted makes that entry for it, and the node corrects the entry if it has no copy.

At first the peers waited until the node had been silent for 3 s, since a live node that had yet to write its copy would have denied it. They forgot the difference if they
stopped within those 3 s too, which a story then showed. Now the node counts a copy that it is about to write, and its peers speak at once. They speak again only when it is
silent, or a node that has no room for a copy would contradict them for ever.

**What is left.** The directory hears within a tenth of a second and one commit. If every replica stops before that, it is as if they had stopped just before the audit:
the difference shows again when the node returns. Keeping the list on the peers' disks would shorten that moment to one sync and not end it, at the price of a new record.

**Tests.** `DrainIT.anOutvotedCopyFailsStatusWhileItsNodeIsDownUntilThatIsDrained`, `DifferingReplicasTest.aNodeThatDiesAsItIsOutvotedIsListedForThatUntilItReturnsWithoutACopy`,
and `soIsOneWhosePartnersStopASecondAfterItWasOutvoted` beside it.
