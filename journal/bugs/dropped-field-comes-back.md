# A dropped field that was added again had its old value

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** Version 2 dropped `bonus`, and version 3 added it. It was 0 in an object that had changed meanwhile, and 7 in one that
had not.

**Cause.** A dropped field stays in an object's state until its next change, and fields were matched by name alone.

**Fix.** `deploy` notes the version in which each field or record component was added, and appends that to the jar. A state ends with the
last such version that its writer knew, and a field that was added later than that counts as absent.

**What else was considered.** Rewriting every object at a deploy is unbounded work in one entry. Having each group work out the history
fails because a group may skip a version. In the jar, it reaches backups and the second JVM with no change of format.

**Cost.** A deployed jar and a stored state are a few bytes longer.

**Tests.** `TypeKitTest.aFieldThatIsDroppedAndAddedAgainStartsAfreshOnce`.

**Case.** `doors/dropped-field-comes-back`.
