# The URL of `storage=` lost its host and chain

**Found by** the independent test of outside libraries, beside its case `field/shard-urls-lose-their-host`.

**How it showed.** A chained URL led to another place than the one that it named.

**Cause.** The URL was made again from fsspec's path, which has neither.

**Fix.** Only a local path is rewritten, to make it absolute. The run's folder is added after fsspec has parsed the rest.

**Tests.** `test_the_storages_url_keeps_its_chain` in `python/tests/test_run_drivers.py`.
