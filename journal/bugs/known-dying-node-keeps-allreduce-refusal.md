# A node refused a contribution and died before it told the others

**Found by** the independent check of a record of clients' requests.

**How it showed.** A node refused a call of 60 MB while its peers were down, and was killed. The other party waited for ever.

**Cause.** The node answered first, and sent `fail` afterwards.

**Fix.** It answers only once `fail` has been answered. If it dies first, the client sends its call to another node, which does the
same.

**What else was weighed.** A notice from the client would be lost if the program ended on the error, which most do.

**Cost.** The refusal takes a trip through the log, and waits while the group has no majority. The script that showed the bug waits for
a refusal in just that state, so it can no longer measure.

**Tests.** `MemoryStoriesTest.aPartyThatItsNodeTurnsAwayHearsSoOnlyOnceItsRoundHasFailed` and
`AdmissionTest.aPartyWhoseCallIsTooLargeToReadHearsSoOnlyOnceItsAllreduceHas`.

**Case.** `record/known-dying-node-keeps-allreduce-refusal`.
