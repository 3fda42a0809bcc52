# Parquet's decimal labels became text

**Found by** the independent test of outside libraries and platforms (`field/decimal-labels-become-text`).

**How it showed.** Beside a shard of integers, two classes became '0', '0E-10', '1' and '1.0000000000'. Binary labels beyond ASCII were refused.

**Cause.** Whatever NumPy held as objects was turned into strings.

**Fix.** A label's kind comes from its Arrow type. Decimals are numbers, binary labels are UTF-8 text, and nested ones are refused.

**Tests.** `test_labels_get_one_type_for_all_shards` and `test_labels_that_are_no_classes_are_refused`.
