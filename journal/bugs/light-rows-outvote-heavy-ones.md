# Light rows outvoted heavy ones

**Found by** the independent test of the clients and connectors, as a lead.

**How it showed.** With weights of 0.99 to the power of a row's age, and a truth that drifts, accuracy on the latest truth was 0.83 by trees and 0.51 by levels.
scikit-learn 1.9.1 had 0.98. By trees, the importances were NaN.

**Cause.** Every row was drawn equally often, whatever its weight below 1, and a deep tree gives each drawn row a leaf. scikit-learn draws rows by their weights.

**Fix.** A row that is lighter than the mean, rounded down to a power of two and at most 1, is considered by only that share of the trees, and has that weight in them.
Whole weights still equal repeated rows. Without `bootstrap` nothing changes, as in scikit-learn.

**Test.** `test_light_rows_do_not_outvote_heavy_ones`.
