# After an upgrade, a step that 0.3.0 had run could not be replayed without room

**Found by** the independent test of the operator's tools.

**How it showed.** In a namespace over its quota, a rerun's old steps got `NO_ROOM` in place of their results.

**Cause.** A step now [claims its key](same-number-runs-in-other-group.md) first. Old steps have no claim, and there was no room for a new one.

**Fix.** When a claim finds no room, the node asks the call's group for its record, as it does for a named call that is too large.
A `take` or `acquire` is not asked for, since the question would end its attempt. Its repeat still needs room for the claim.

**Cost.** Such a refusal takes one more logged call.

**Test.** `AdmissionTest.soDoesAStepWhoseKeyThereIsNoRoomToClaim`.
