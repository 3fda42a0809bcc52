# A decimal comma shifted a CSV row without a word

**Found by** the independent test of a newcomer's work.

**How it showed.** With an empty last column, one row's feature became its label, and the forest had three classes.

**Cause.** Surplus cells were allowed if empty, and missing ones if no feature needed them. A shift is only seen at the end of a row, so
it was hidden whenever the last column was one that is not read.

**Fix.** In such a file no row may be wider than the header, and each must be as wide as most. Only empty cells of a nameless margin may differ.
That also catches a missing cell. **Cost:** a file that leaves out its empty remarks on some lines only is refused, with the line.

**Test.** `CsvFileTest.aShiftedRowIsRefusedThoughTheLastColumnIsNotRead`.

**Case.** `user/comma-shifts-csv-row`.
