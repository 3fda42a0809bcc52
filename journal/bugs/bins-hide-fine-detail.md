# By levels, nearly equal features and small noisy tables scored far below exact trees

**Found by** the independent test of models and predictions, and the review of the limits that the project had admitted.

**How it showed.** Two features 0.3% apart gave R² 0.09 against 0.94. Two noisy features of 10,000 rows lost 0.07.

**Cause.** Each feature's 255 bins were chosen by itself. They were wider than the difference, and in a small table their ties made the trees too alike.

**Fix.** Features that show a need for detail get wide bins, and so do all those of a small table. [The design](../bins-for-detail.md) has the figures and the costs.

**Tests.** `test_levels_come_close_to_an_exact_forest`, on `twins`, `ratio`, `fine_map`, `band_beside_a_sign` and `two_noisy_features`. The case is `trees/known-levels-overfit-two-noisy-features`.
