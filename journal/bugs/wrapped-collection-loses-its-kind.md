# A wrapped collection lost its kind

**Found by** the independent test of the core, as the case `wrapped-collection-loses-its-kind`. 0.5.0 has it too.

**How it showed.** A `PriorityQueue` in `checkedQueue` became first-in first-out, a set in `synchronizedCollection` took repeats, and a bounded `newSetFromMap` grew without bound.

**Cause.** Only the wrapper was looked at.

**Fix.** `Backing` sees through the JDK's wrappers, so the first two keep their kinds. So does a `LinkedList` that is declared as a queue, which could not take a null in a later call.
The [trial of each new state](acknowledged-call-locks-deployed-object.md) refuses a set that is backed by a class of one's own, or is in order of access.

**Test.** `LikePlainObjectTest.whatTheManualAllowsIsKept` and `aDeployIsRefusedIfItsInitialValuesWouldNotComeBack`.
