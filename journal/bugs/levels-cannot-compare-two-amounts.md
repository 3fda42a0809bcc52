# By levels, whether one amount exceeds another was learnt badly

**Found by** a new independent test of models. 0.7.0 has it too.

**How it showed.** For "paid >= due", where half the customers pay within 2% of what is due, R² was 0.74 by levels and 0.95 by whole trees.

**Cause.** Two features got [detailed bins](../bins-for-detail.md) only if their ranks correlated by over 0.99 in all rows. The other half of the customers spoilt that.

**Fix.** A feature also gets them if another is close to it in over a quarter of the sampled rows. To compare all pairs by a product of matrices, each cell becomes a point on a short wave, and only close cells stay in step.
That is done by ranks, for features in different units, and by values, since ranks drift apart if the other customers pay much less. Unrelated features reached 0.11 at most, among 3,000.

| Table | Before | After | scikit-learn |
|---|---|---|---|
| `paid_and_due` | 0.756 | 0.951 | 0.947 |
| `paid_in_part` | 0.674 | 0.937 | 0.935 |
| `price_and_cost` | 0.931 | 0.979 | 0.977 |

**Cost.** Strongly correlated features take two bytes more often. The comparison does not grow with the rows. With 3,000 features it took 2.7 s of CPU on a busy machine, beside the correlations' 1.4 s.

**Test.** Those tables in `test_levels_come_close_to_an_exact_forest`.
