# The fault suite took a run that it had frozen for a refused one

**Found by** the fault suite's `worker-processes`, [on a very busy machine](../fault-suite-on-0.6.0.md). The test was wrong, and the system right.

**How it showed.** One run ended with "a resume did not happen: the deadline passed", and so failed the check that no run is refused.

**Cause.** A deadline passes in a frozen process too. The scenario allowed for a call that had been sent, whose outcome is then unknown, but not for one that had not.
A run spends a moment between calling `resume` and having a connection, and a busy machine makes that moment long.

**Proof.** Five runs of the unchanged scenario were frozen for 32 s just after their client's thread had begun. One ended with that error, and the same check failed.
Beside a dead node, a like program with a deadline of 4 s was frozen for 5 s at twelve instants. One gave that error and two an unknown outcome, while three runs that were not frozen went through.
The first failure's record does not list its freezes, so that it was frozen too is an inference. Its error came while the scenario was freezing and thawing runs.

**Fix.** A run whose call is `NOT_SENT` ends with a status of its own. The check accepts that only of a run that the scenario itself froze for at least the 30 s of the deadline, and that ended within 30 s of its thaw, since a later call had all its time.
Any other such run, and every other refusal, still fails it. The faults, their timing and the dice are as they were.
