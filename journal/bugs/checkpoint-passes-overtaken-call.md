# A checkpoint passed a refused call that a later change had overtaken

**Found by** a comparison of the tests with those of 0.3.0, where a trace forbade it.

**How it showed.** On real nodes, a worker had a `put` and a `poll` under way. The `put` got `NO_ROOM`, and the worker saved that call's
place. Its rerun polled a second time.

**Cause.** The fence proves that no other run has gone past, and was taken to make 0.3.0's refusal needless. But a state that says to go on
from the refused call also repeats this run's later changes, whose records the checkpoint frees. The client cannot read the state.

**Fix.** The checkpoint is refused with `CONFLICT` again if a later call has a recorded change. That now also holds if the refused call is a
read.

**Cost.** Such a worker cannot make room by a checkpoint, even if its state would have been right.

**Tests.** The trace "a checkpoint does not pass a refused change that a later one has overtaken" is back unchanged, and both clients run
it.
