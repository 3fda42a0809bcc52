# A node that was moved while a cluster of two grew could not be vouched for

**Found by** the simulator, in seed 308000452 on 673be3c7.

**How it showed.** One of two voters was moved to another machine while their group had learners. The group never had a primary again. `status` said that it was electing one,
and `trust-disk` was refused. No answer was wrong.

**Cause.** Beside a learner, one voter's word does not clear the other's copied folder, so that takes the operator's. `Diagnosis` knew this only for a group whose voters all wait, and
`trust-disk` is accepted only where it is advised.

**Fix.** `status` names `trust-disk` for the copied folder. The rules of recovery are as they were, and it costs nothing. The simulated operator now follows that advice,
10 s after the last fault, if the folder has lost nothing.

**Test.** `TwoNodeStoriesTest.aFolderThatIsMovedBesideALearnerCountsOnTheOperatorsWord`. We did not show it on real processes.
