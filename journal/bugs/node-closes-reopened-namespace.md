# Nodes closed a reopened namespace again

**Found by** the independent test of the core (`groups/node-closes-reopened-namespace`).

**How it showed.** With all old workers stopped, five reopenings of six were undone by the next Redis call.

**Cause.** Every relay of every node still held its evidence of the same loss, and `reopen` told none of them.

**Fix.** A group notes the cluster time of a reopening. A node says when it last saw the state that is lost, and if that was earlier, the group closes nothing and the node forgets that era.
Telling all nodes would have missed one that is cut off. Comparing eras instead of times fails for an era that was lost whole, whose term says nothing of when.

**Tests.** `EraStoriesTest.aNodeLeavesAReopenedNamespaceOpen`, and `aReopeningExcusesNoLaterLoss` for the other side.
