# A checkpoint after `NO_ROOM` made a call run twice

**Found by** the independent test of the Java client, and the independent test of earlier suspicions.

**How it showed.** A put of 20 MiB ran, its resend or its replay was refused for its size, and the worker saved a checkpoint and tried
again: the queue held two copies. The same happened when a rerun's added read found no room, and with two runs at once under a quota. The
cases are lost-reply-no-room-doubles-call, no-room-checkpoint-doubles-call, no-room-for-read-doubles-claim and
two-runs-under-quota-double-call.

**Cause.** Such a checkpoint is at a place where other runs save none, and counts start afresh after it. The client took `NO_ROOM` to mean
that no run had made that call or any later one. A group noticed otherwise only if the floor had risen by one.

**Fix.** The client first asks every group how many changes it has recorded under the floor, and goes on only if those are all its own. It
then goes round again, and each group holds up any further change under that floor. If the save does not come, the node of a call that is
held up lifts the fence, first in the checkpoint's group, which then refuses that save. A record has a mark, so that reads are not
counted. A node that refuses a named call for its size first asks for its record, by its fingerprint alone.

**What else was considered.** Recording the refusal as final in the call's own group does not stop a twin that skips a read, or catch a
rerun that adds a change. Comparing the highest numbers fails for the same rerun, and counting does not. Keeping every object's count in
the checkpoint needs no walk, but a group cannot then tell which records to free. The first fence stayed up and answered `NO_ROOM`.
Generated programs showed that a run which died before its save then wedged any rerun that only waited for room.

**Cost.** Two calls to every group, one after another, and a client's entry in each. The checkpoint is refused where it would be unsafe,
and also for a rerun that skipped a change. If a run dies between its fence and its save, the next waits up to three seconds.

**Tests.** `RerunsTest`, `FencesTest`, `FenceStoriesTest`, `AdmissionTest`, and the traces of checkpoints after `NO_ROOM`.
