# A deploy undid a write that equalled the field's initial value

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** `setLimit(10)` was confirmed while the initial value was 10. After a version with 20, the object said 20.

**Cause.** An object whose fields equalled the initial ones was not stored.

**Fix.** Every successful call that is not `@ReadOnly` stores the fields. Replicas check outcomes by running them again, and would now store
more than the old primary did and fence the type. So outcomes that an earlier release logged are not checked.

**Cost.** Such a call on a new name leaves an object even if it changes nothing.

**Tests.** `TypeKitTest.aWriteThatEqualsTheInitialValueOutlivesANewInitialValue` and
`DeployedTypesTest.anEarlierReleasesOutcomeIsNotHeldAgainstThisOne`.

**Case.** `doors/deploy-undoes-confirmed-write`.
