# The simulator took a resumed arrival for a new one

**Found by** the simulator, in seed 305009589 on 53503a6a.

**How it showed.** A right history was called not linearizable: an anonymous `await` got round 1 although that had opened before it was made.

**Cause.** Its client had given up an equal wait, and had refused to resume that while an `arrive` of its own was under way. The `arrive` failed, so the next `await` resumed the old
arrival, as the manual says. The history had the two as unrelated calls.

**Fix.** The first equal wait that is let through after such a refusal counts from the sending of the arrival that was left. Only the check was wrong.

**Test.** `LeftOverArrivalTest`.
