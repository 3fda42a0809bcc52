# `status` exited with 0 while the node with an outvoted copy was down

**Found by** the independent test of the operator's tools, as `status-forgets-outvoted-copy-of-down-node`.

**How it showed.** `status` exited with 1 while that node ran, and with 0 once it was stopped. A drain would have ended the warning for good.

**Cause.** Only the node itself knew of its file.

**Fix.** A node announces in its entry of the cluster's map whether it keeps such a file, and `status` goes by that entry while the node does not
answer. `drain` refuses a running node that keeps one. A node that is down can still be drained, or a lost machine would fail `status` for ever.
Failing whenever any node is down was not chosen, since scripts of 0.5.0 rely on the 0.

**What is left.** The announcement needs the directory, and takes a moment. If the node dies before it, only its peers' memory of the difference remains.

**Test.** `DrainIT.anOutvotedCopyFailsStatusWhileItsNodeIsDownUntilThatIsDrained`.
