# A shard in a tar archive was refused with a message full of NULs

**Found by** the tester of clients and connectors, as a lead with no case.

**How it showed.** `fit` on what pandas writes as `.csv.tar.gz` quoted the archive's header as the names of columns.

**Cause.** The outer compression was undone, and the archive read as CSV.

**Fix.** Such a name is refused with the URL that reads its files.

**Test.** `test_a_tar_archive_is_refused_with_a_url_that_works` fails without it.
