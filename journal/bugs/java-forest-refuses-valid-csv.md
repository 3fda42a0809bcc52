# Java's forest refused an address of two lines

**Found by** the independent test of the fixes to runs, forests and deploys, as the case `java-forest-refuses-valid-csv`. No release had it.

**How it showed.** A well quoted cell in an ignored column was called an open quote.

**Cause.** The check for swallowed rows only counted separators.

**Fix.** It asks whether two lines of the record each read as a row.

**Test.** `CsvFileTest.aNoteMayHaveLinesAndCommas`.
