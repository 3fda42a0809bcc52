# A glob of two levels on FTP failed with no fault

**Found by** a new independent test of storage, before the release. 0.7.0 did not have it.

**How it showed.** A fit from `ftp://.../t/*/*.csv` over eight partitions said that the source did not exist, after 9 to 75 s.

**Cause.** The search lists 16 folders at once, and all its threads shared one control connection. One thread could also drop the file system, after a failure, just as another was about to use it.

**Fix.** Requests take turns on every file system that is neither a disk nor asynchronous. Each request holds on to the instance that it began with. A connection for each thread was rejected by reading: servers limit a client's connections, and an archive would be fetched once for each thread.

**Cost.** Such a file system's folders are listed one at a time, as in 0.7.0.

**Test.** `test_threads_take_turns_on_one_connection` in `test_other_storages.py`.
