# Parquet's checksums were not verified

**Found by** the tester of clients and connectors, by reading.

**How it showed.** A shard whose page had been altered, and whose writer had stored checksums, trained with no error.

**Cause.** PyArrow verifies them only if it is asked to.

**Fix.** It is asked to. Files without checksums are read as before.

**Test.** `test_a_parquet_page_that_fails_its_checksum_is_refused` fails without it.

Three more of that tester's leads are no bugs. Features of about 1e-5 give the same poor score as in scikit-learn's own forest, whose trees take values within 1e-7 for ties. Labels with a time zone come back as
the same instants in UTC, since NumPy has no zones. A column named `Unnamed: 0` has a name like any other, and is a feature in memory too.
