# Java swapped two `add`s of a deployed object in a side-by-side block

**Found by** a new independent test of the clients' fixes, as a hole in [the fix for such blocks](side-by-side-changes-swapped.md).

**How it showed.** A deployed type's `add` appended to a list. A large call and then a small one left the list in the wrong order, in 30 of 30 chains.

**Cause.** `ChangeScope` took a change to commute by its method's name alone. Python goes by the type too.

**Fix.** Java goes by both.

**Test.** `ChangeScopeTest`.
