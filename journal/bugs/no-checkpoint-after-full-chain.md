# After a chain's `NO_ROOM`, the checkpoint that would make room was refused

**Found by** the independent test of the Java client.

**How it showed.** A worker whose results filled its quota could neither repeat its chain nor save a checkpoint.

**Cause.** Only single calls could be given up, since a chain may have made some of its changes.

**Fix.** The fence of no-room-checkpoint-doubles-call covers chains. The results of a chain that had made a change go into the checkpoint,
and the next equal chain begins with those calls done, also after a resume.

**What else was considered.** Simply allowing the checkpoint would make those changes twice, as the manual says to repeat the whole chain.
Telling the caller how far the chain got would do the same to every program that ignores it.

**Cost.** Such a checkpoint is larger by the chain's results.

**Tests.** `RerunsTest`.

**In Python.** It had the same fault: `test_reruns.py::test_a_chain_that_found_no_room_halfway_goes_on_from_there_after_a_checkpoint`.

**Case.** `java/no-checkpoint-after-full-chain`.
