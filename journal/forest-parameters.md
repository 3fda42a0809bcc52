# The forests' usual parameters

`class_weight`, `max_samples`, `criterion` and `min_impurity_decrease` raised `TypeError`. Each had to work for whole trees and for every way of growing by levels, without slowing the usual loop.

| Parameter | How | The other way, and why not |
|---|---|---|
| `class_weight` | It multiplies the rows' weights, after the categories are ordered. One more stage sums up the new weights, from the rows that workers hold. | Deriving that summary from the census needs every class's lightest weight and whether its products are whole. `"balanced"` rounds to six digits, since a class's total depends on the cutting in its last bits. |
| `max_samples` | It is the mean of the Poisson draws. | Thinning the usual draws would take 0.63 times the share of distinct rows, where scikit-learn takes nearly all of a small share. The usual table of 4,096 lots cannot draw one row in 10,000. |
| Entropy | A branch in the general scan. Two classes then leave their specialised loops. | |
| `min_impurity_decrease` | A finished tree is cut back. That is exact, since a node's split never depends on another's. | Stopping in the loop would save time, but every grower would need its tree's total weight. |

With every feature tried and no bootstrap, the tests get scikit-learn's very trees for entropy and for the least decrease, with weights and gaps.
scikit-learn 1.6.1 itself gave another tree on 5 seeds of 20 when the table had gaps, and 1.9.1 on none.

These are seconds of processor time for 20 trees on 60,000 rows of 20 features, in four turns on a very busy machine.

| Forest | Before | After |
|---|---|---|
| Two classes | 0.57-0.64 | 0.55-0.68 |
| Five classes | 1.01-1.28 | 1.11-1.24 |
| A regression | 1.52-1.79 | 1.38-1.55 |
| Two classes, by entropy | | 1.2-1.8 |

Compiling the loops took 14 s before and 17 s after, once each.
