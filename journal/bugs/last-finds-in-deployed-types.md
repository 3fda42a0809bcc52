# Three last finds in deployed types

**Found by** the tester of the last fixes to deployed types.

- `y-state-float-shares-are-refused`: 7b1be6de1 allowed a sum of floats a quarter of a unit for each term, and smoothed word counts swing by more. It is now half a unit, which is the worst case. No test of the project shows this.
- `y-state-centred-array-is-refused`: centring nearly equal doubles is taken for a collapse, in 5 of 300 arrays. It is open, and shares the README's row on coarse rounding. The fix that brought it stays, since it ended a silent drift.
- `y-state-view-follows-another-field-after-redeploy`: a view takes the comparator of the first field that had it, so a redeploy of that field sorts it anew. It is open with no fix tried, and shares the row on views.
