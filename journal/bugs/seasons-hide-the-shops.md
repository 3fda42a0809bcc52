# A full panel lost its shops' levels, and races' ids leaked their results

**Found by** the independent test of models and predictions.

**How it showed.** With twelve months for each shop, the error was the shops' whole spread. With races of uneven sizes, R² was 0.53 out of bag and 0.14 on new races.

**Cause.** One guard asked whether the values' means differ less than chance allows. A panel set it off, and it dropped the column. Races of different sizes did not.

**Fix.** A test of whether a value's folds agree, among values of about one count, replaces it. If they disagree, common values stand by their whole means, and others by lot. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_category_battery.py`, on `seasons`, `quarters`, `race_places` and `race_winners_uneven`. The cases are `trees/seasons-hide-every-shops-level`, `trees/race-id-leaks-the-result`.
