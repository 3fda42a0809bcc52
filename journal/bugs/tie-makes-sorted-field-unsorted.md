# A tie turned a sorted field into an unsorted set

**Found by** the independent test of the core, as the case `tie-makes-sorted-field-unsorted`. 0.5.0 has it too.

**How it showed.** After a call made two items tie, later items were appended whatever their order.

**Cause.** The check for ties did not see a field that has its initial order, and the next call took the state for an older version's.

**Fix.** The [trial of each new state](acknowledged-call-locks-deployed-object.md) refuses the call. A state that already has a tie stays as it was stored until the tie is gone.

**Test.** `LikePlainObjectTest.aCallWhoseStateWouldNotComeBackIsRefused`.
