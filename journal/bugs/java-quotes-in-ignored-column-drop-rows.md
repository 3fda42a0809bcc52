# Stray quotes in an ignored column dropped rows from Java's forest

**Found by** the independent test of the clients and connectors, as the case `java-quotes-in-ignored-column-drop-rows`.

**How it showed.** Two ditto marks left 160 of 800 training rows, and the command exited with 0.

**Cause.** Only the label was checked for swallowed rows.

**Fix.** A record is also refused if two of its lines each read as a row.

**Test.** `CsvFileTest.quotesThatSwallowRowsAreRefused`.
