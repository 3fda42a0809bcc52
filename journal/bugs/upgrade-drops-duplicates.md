# The fix for deployed sets dropped a list's repeats at an upgrade

**Found by** the independent test of the fixes for lost data, before any release had it.

**How it showed.** A field declared as `Collection`, which began as `Set.of()` and was later given a list, held 1, 1, 3, 3, 5 before the upgrade and 1, 3, 5 after.

**Cause.** 0.3.0 stored sets and lists alike, and [the fix](deployed-set-becomes-list.md) took every such value for the kind of the field's initial value.

**Fix.** A value with repeats stays a list. Old data cannot say more: such a list with no repeats yet becomes a set, and a set that 0.3.0 had already let
repeat goes on as a list. Neither loses an item at the upgrade.

**Test.** `TypeKitTest.aSetThatAnEarlierReleaseStoredAsAListIsASetAgainUnlessThatWouldLoseItems`.
