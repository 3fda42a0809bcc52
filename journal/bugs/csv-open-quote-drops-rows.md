# An open quote dropped the rows after it

**Found by** the independent search for known bugs' siblings (`kin/csv-open-quote-drops-rows`).

**How it showed.** `fit` silently used 3,001 of 6,000 rows.

**Cause.** PyArrow accepts a quoted cell that runs to the file's end. In both languages, a second stray quote closed the first, and made one label of
the rows between.

**Fix.** A cell that holds both a line break and a separator is refused; in Java, a label that does. That check alone passed on small files and failed
on large ones, where PyArrow dropped the rest of the block and left no such cell. It is now told to expect line breaks in cells. A block grows with
the header, so that a wide table's row fits one. The separator is the one that makes the label a column.

**Cost.** PyArrow must follow quotes to find where its blocks end. That was not timed.

**Tests.** `test_a_quote_that_swallows_rows_is_refused`, on files of one, two and more blocks, and `CsvFileTest.quotesThatSwallowRowsAreRefused`.
