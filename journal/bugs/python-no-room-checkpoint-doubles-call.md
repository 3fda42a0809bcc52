# A Python worker's checkpoint after `NO_ROOM` made a call run twice

**Found by** the independent test of the siblings of known bugs.

**How it showed.** A killed worker's rerun got `NO_ROOM` for a put that its first run had made. It saved a checkpoint and tried again, as the manual
offers, and the queue held two copies.

**Cause.** The checkpoint gave the call up as never made, although a node can refuse a call without looking for its record.

**Fix.** As in the Java client, the checkpoint first asks every group how many of the worker's changes it has recorded, and fences it.
If there are more than this run made, the checkpoint is refused with `CONFLICT` and the call must be repeated. A node also answers such a
replay from its record, however large it is, so that worker no longer meets `NO_ROOM` at all.

**Cost.** Two calls to each group for such a checkpoint.

**Tests.** `test_generated_reruns.py`, and the traces whose names begin with "a checkpoint does not give up".

**Case.** `siblings/python-no-room-checkpoint-doubles-call`.
