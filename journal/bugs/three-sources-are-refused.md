# Three sound sources that 0.7.0 read were refused

**Found by** a new independent test of storage, before the release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `s3://lake/sales/eu-*.csv` was denied to a role that may list only `sales/eu-*`. | The search listed all of `sales/`, however large. | S3 is asked only for the names that begin as the glob's first wild part does. Logs are looked for by their own names, and a refusal of that gives a warning. | `test_storage_faults.py`: `test_a_role_that_may_list_only_a_globs_prefix_reads_it` |
| `project/data/*.csv` was taken for Iceberg, because of `project/metadata/train.metadata.json`. | Any name with that ending counted. | The name must be a version's, with a number or a UUID. | `test_listings.py`: `test_iceberg_is_known_by_the_names_of_its_versions` |
| `http://host/export/`, or a query that ends in a slash, did not exist. | Every path lost its last slash. | A web address stays as it is. | `test_listings.py`: `test_a_web_address_keeps_its_last_slash` |

The listing by prefix calls s3fs's `_lsdir`, which is private. Its public `find` takes a prefix together with a depth only in the newest releases, and it gives a dictionary, in which an empty object could hide the folder of its name.

**Cost.** Such a glob on S3 makes three more small requests, one for each kind of log.
