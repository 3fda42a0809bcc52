# Text whose sorted order means something scored far below plain codes

**Found by** a new independent test of models. 0.7.0 has it too.

**How it showed.** With 730 days such as `2022-03-01`, whose season depends on the latitude, R² was 0.02 where scikit-learn had 0.61 on an `OrdinalEncoder`'s codes.

**Cause.** Codes were drawn by lot, which loses what neighbours in sorted order share. The battery scrambled every spelling, so it could not see that.

**Fix.** Codes follow the sorted order, by number if all values are numbers. If the folds agree and neighbours have like means, all values that recur get the further column of codes, and not only common ones.

That alone made a new leak. If a table was sorted by its target and the values were numbered as they first occur, a low number means that a value has an event. The AUC fell from 0.74 to 0.63, with 0.29 more out of bag.
No true effect makes neighbours more alike than a value's own rows, so if they are, by four deviations, the order is drawn by lot as before. That restored 0.74.

| Table | Before | After | scikit-learn |
|---|---|---|---|
| `days_as_text` | 0.044 | 0.615 | 0.615 |
| `times_as_text` | 0.300 | 0.812 | 0.811 |
| `codes_in_families` | 0.276 | 0.365 | 0.373 |

The whole battery was also run once with its values spelt as their plain numbers. One more table was then out, `common_values_oversampled`, which has few different events. Over 16 seeds it scored 0.857 sorted and 0.866 by lot, with a deviation of 0.04 between seeds.

**Cost.** One more sort of each vocabulary, and a further column for a category with like neighbours. Values that occur once or never still share the middle place.

**What stays open.** If rare values have levels of their own, and their neighbours are like them only beside another feature, they get no codes: `days_with_levels_of_their_own` has -0.15 against 0.50.
Giving the column of codes to every category whose folds agree was tried once on the battery, and is the likeliest next step. That table rose to 0.54, the open `ratings` passed, and `riders_of_8_rides` gained 0.08.
But `twelve_columns` fell from 0.628 to 0.591, at the edge of its tolerance, and `coarse_clicks` from 0.725 to 0.696. It also doubles those categories' columns, so it was left out.

**Test.** Those tables and the two `numbered_by_label` in `test_category_battery.py`, and `test_values_with_one_mean_stand_in_the_order_of_their_numbers_or_else_their_texts`.
