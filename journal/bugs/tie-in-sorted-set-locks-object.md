# A tie in a sorted set locked its object

**Found by** the independent test of the fixes to runs, forests and deploys, as the case `tie-in-sorted-set-locks-object`. No release had it.

**How it showed.** A call changed an item in its place so that two tied, and every later call failed.

**Cause.** Ties were refused when a set was read, but not when it was stored.

**Fix.** The call that would store one fails, and changes nothing.

**Test.** `NewVersionTest.aCallThatWouldStoreATieFailsAndLeavesTheObjectUsable`.
