# An upgrade ran calls that the old release had refused

**Found by** the independent test of the operator's tools.

**How it showed.** 0.2.0 refused `allreduce keep-from`, which it lacked. After the upgrade the replay ran it, and a round's total was gone.

**Cause.** A refused call is in the log like any other, and methods were looked up without regard to the entry's release.

**Fix.** `OldMethods` lists each release's methods, and an old entry finds no others. The list is of what existed, so a method that is added
later is unknown to old entries without anybody remembering to say so. A folder that 0.2.0 or 0.3.0 has replayed keeps that release's list.

**Test.** `OldLogsTest`. Its random logs call every method of every release under each.

**Case.** `operator/upgrade-runs-refused-call`.
