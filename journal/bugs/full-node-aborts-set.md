# Lack of room aborted a set for good

**Found by** the independent test of sets of tasks.

**How it showed.** With 3 MB free, a wide `merge-all`, one of sparse vectors and a first contribution to a large round each aborted their
set.

**Cause.** A node guessed a write's growth only if it could add it up. Any other write was staged with the room for its bytes, and refused
after the commit.

**Fix.** The group reckons the growth of every merge and contribution, as [sparse-merges-exhaust-heaps](sparse-merges-exhaust-heaps.md)
describes, and checks there that a new value could be sent. A staged write is never refused for room or for a quota.

**Cost.** See that file.

**Tests.** `StagingTest.writesAreRefusedWhenStagedOrElseTakeNoMoreThanWasCounted`.

**Case.** `sets/full-node-aborts-set`.
