# `status` exited with 0 while the node with an outvoted copy was down

**Found by** the independent test of the operator's tools, as `status-forgets-outvoted-copy-of-down-node`.

**How it showed.** `status` exited with 1 while that node ran, and with 0 once it was stopped. A drain would have ended the warning for good.

**Cause.** Only the node itself knew of its file.

**Fix.** A node announces in its entry of the cluster's map whether it keeps such a file, and `status` goes by that entry while the node does not
answer. `drain` refuses a running node that keeps one. A node that is down can still be drained, or a lost machine would fail `status` for ever.
Failing whenever any node is down was not chosen, since scripts of 0.5.0 rely on the 0.

**A node that dies first.** The announcement needs the directory, and takes a moment. If the node died before it, only its peers remembered the difference, until their
group was repaired and agreed again. This was found by reading. Now a replica that has seen a peer outvoted, and then hears nothing from it for 3 s, makes that entry for it.
The node corrects the entry when it returns. Having peers speak at once was not chosen, since a live node that has yet to write its copy would deny it.
A difference is still forgotten if every replica that saw it stops before the directory is told, as in a power cut of all. It then shows again if a file was written, or if the states still differ.

**Tests.** `DrainIT.anOutvotedCopyFailsStatusWhileItsNodeIsDownUntilThatIsDrained`, and `DifferingReplicasTest.aNodeThatDiesAsItIsOutvotedIsListedForThatUntilItReturnsWithoutACopy`.
