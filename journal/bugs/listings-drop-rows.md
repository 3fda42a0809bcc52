# A source's listing silently left out partitions

**Found by** the independent test of lakes (`tables/failed-listing-drops-partitions`, `tables/glob-skips-linked-partition`, `tables/folder-marker-hides-partition`, `tables/cached-url-loads-old-model`, and its notes' smaller things).

**How it showed.** One failed listing under `sales/*/*.parquet` gave 2,500 predictions for 3,000 rows, with `_SUCCESS` and no warning. A linked partition under a glob was left out, and so was a folder beside an empty object of its name.
With s3fs 2026.6.0, overlapping globs lost rows with no fault. `load` gave the earlier model through `simplecache::`. A dangling link was reported as a missing folder, and predictions could be written where a glob would read them.

**Cause.** Muster left globs to fsspec, whose walk passes over errors and links, and which shares its cache of listings between threads. A model's place kept the caches in its URL.

**Fix.** [One door to storage](../storage-door.md) expands globs itself, with no cache. A listing is whole or an error. It lists under an empty object too, and drops the caches from every URL.

**Cost.** A level of a glob is listed whole. A link to another partition of the same table is now read under a glob, as it always was under a folder.

**Tests.** `test_listings.py`, and `test_a_listing_is_whole_or_an_error_if_one_request_fails_for_good` in `test_storage_faults.py`.
