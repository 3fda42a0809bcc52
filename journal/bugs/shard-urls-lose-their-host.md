# Shards' URLs lost their host and chain

**Found by** the independent test of outside libraries and platforms (`field/shard-urls-lose-their-host`).

**How it showed.** `ftp://HOST:PORT/0.csv` and `zip://0.csv::a.zip` failed. A file system with a default host, as HDFS has, silently read from that
one.

**Cause.** `unstrip_protocol` was taken for the inverse of `url_to_fs`.

**Fix.** A URL stays as it is, but for a local path at its end, which becomes absolute. The format follows from the innermost file's name.

**Tests.** `test_a_url_keeps_its_host`, on a stand-in for HDFS, and `test_a_relative_path_means_the_drivers_folder`.
