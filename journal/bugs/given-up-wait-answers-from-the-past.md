# A given-up wait that had changed nothing answered a later one

**Found by** the independent test of the clients.

**How it showed.** A deployed wait that only watches was the first call to its object, and missed its deadline. After the client's own `pay(7)`, the same wait returned 0.
And a `take` got `WRONG_TYPE` for a counter that had since been deleted.

**Cause.** The first call stores an object's initial values, which passed for a change that the wait had made. And [the list of refusals to forget](old-refusal-answers-a-new-wait.md) lacked two that depend on the state.

**Fix.** A deployed wait has changed its object only if the fields differ from what they were before it ran. Both clients forget `WRONG_TYPE` and `TOO_LARGE` too.

**Cost.** A deployed wait that changes its object decodes the fields twice.

**Tests.** `InitialValuesTest.aWaitThatChangesNothingSaysSoAlthoughItIsTheFirstToStoreItsObject`, and the trace "a given-up wait that met an object of another type is made afresh".
