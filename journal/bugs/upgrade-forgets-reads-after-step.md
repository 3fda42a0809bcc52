# After an upgrade, a rerun lost the reads that followed a step

**Found by** the independent check of a record of both clients' requests.

**How it showed.** On 0.3.0, a worker made a step, read a value and branched on it. Its rerun after the upgrade saw the present, and both branches counted.

**Cause.** Since the fix of rerun-reads-from-before-its-step, the read had another position than 0.3.0 had recorded it under.

**Fix.** A read still carries 0.3.0's position, and the group replays an old record that it finds there. The mark that a rerun gives such a record says
that it is old, so later reruns find it too. See [Steps and reads](../steps-and-reads.md).

**Cost.** A rerun that skips a read which 0.3.0 recorded before a step gets that result after the step, as it did on 0.3.0.

**Tests.** `PositionNumbersTest.aReadAfterAStepKeepsItsResultFromBeforeAnUpgradeInEveryRerun`.
