# A note of 0.5.0's failed starts could be taken for a ceiling

**Found by** the tester of the fixes to nodes, by reading. It did not show in 13 tries on real nodes, and was never released.

**Cause.** f6040b978 changed the layout of `failed-starts`, which has no version. If 0.5.0 died with two steps under way, an upgrade with the same heap and no reboot read the second one's index as the most bytes
that it might load, and would have left out nearly all its groups.

**Fix.** The note's first field is now the complement of the limit. So each release takes the other's note for one of another heap, and clears it.

**Test.** `FailedStartsTest.aStepThatVersion5NotedIsNoCeiling` fails without it.
