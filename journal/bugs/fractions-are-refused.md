# A frame's column of Fractions was refused

**Found by** a new independent test of cells, as a lead. Release 0.7.0 did not have it.

**How it showed.** `fit` and `predict` refused a column of `fractions.Fraction`, also with a model of 0.7.0.

**Cause.** Objects that Arrow cannot convert are read by their spelling, and `1/3` is no number.

**Fix.** Where numbers are wanted, a `Fraction` becomes a float first. It costs one check for each such object.

**Test.** `test_fractions_are_numbers` in `test_forest_cells.py`.
