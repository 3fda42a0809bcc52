# A task's delete overtook its own call of a deployed type

**Found by** the independent test of sets of tasks.

**How it showed.** A call, a delete and a call aborted the set. A call behind a refused one was made.

**Cause.** A deployed call only queues in its object, and the piece went on to its next write meanwhile.

**Fix.** A write begins only when the piece's earlier ones have ended. The one exception is a deployed call that is its task's first in the
piece, so that a batch of tasks with one call each still runs in one go. A piece that has got further tells its node to ask again at once,
or the pauses between tries would grow to a second.

**Cost.** Consecutive deployed calls of one task take a few trips through the log each.
On a busy machine, a task with 500 took 5.8 to 7.5 s, and 0.2 to 0.5 s before (six warm runs of each). Tasks with one each were no slower.

**Tests.** `StagedDeployedCallsTest.aDeleteWaitsForTheCallBeforeIt` and `...noWriteIsMadeBehindARefusedOneOfItsTask`.

**Case.** `sets/delete-overtakes-deployed-write`.
