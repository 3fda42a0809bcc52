# One passing error of an FTP server dropped a partition

**Found by** a new independent test of storage. 0.7.0 has it too.

**How it showed.** The server answered one listing with `450 Busy`. The fit trained on 700 of 800 rows, and logged nothing.

**Cause.** fsspec's FTP gives an empty list for a folder whose listing has failed, also if it is forbidden. Its `info` lists the parent, so the same fault made a file seem missing. Its `cat_file` calls every failure a missing file.

**Fix.** `_storage/ftp.py` believes an empty listing only if fsspec has cached it, which it does only once the server has completed it. Otherwise it raises, and the request is tried again like any other. A read is taken for a missing file only after a permanent error.

**Cost.** One more command after a failed listing, to tell a refusal from a passing fault.

**Tests.** `test_a_listing_that_fails_once_is_made_again`, `test_a_listing_that_fails_for_good_is_an_error` and `test_a_busy_servers_file_is_not_taken_for_missing` in `test_other_storages.py`.
