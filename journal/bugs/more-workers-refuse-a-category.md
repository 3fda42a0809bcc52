# More workers refused a category that fewer had accepted

**Found by** the independent test of a forest's distributed machinery.

**How it showed.** 10,000 codes such as `250.01` fitted with two workers, and were refused as measurements with forty.

**Cause.** Each bundle of files judged its own rows, among which the codes seldom recurred.

**Fix.** The driver judges a sample of the whole table's values, which is the same however the table is cut. The refusal now comes after the first count.

**Tests.** `test_whether_codes_pass_for_measurements_does_not_depend_on_how_they_are_cut`. The case is `chores/more-workers-refuse-a-category`.
