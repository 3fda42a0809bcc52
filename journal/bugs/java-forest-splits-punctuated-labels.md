# Java's forest took `oak.` and `oak` for two classes

**Found by** the developers, who had dealt with it only in Python.

**How it showed.** The command trained on both classes, and said nothing.

**Cause.** Final punctuation was not among the differences that make labels similar.

**Fix.** It is now, and so is `true` for 1. The command stops unless `--similar-labels` says what they are. Only final marks count, since 1.5 is not
15.

**Tests.** `theUserSaysWhetherSimilarLabelsAreOne` and `labelsAreMissingAlikeOrApartAsInPython` in `CsvFileTest`.
