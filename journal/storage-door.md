# One door to storage

## The problem

Three modules each opened fsspec in their own way: a run's files, a table's files and a model's. Each inherited fsspec's globs, caches and swallowed errors, and each caller chose whether to try again.
Independent tests of 0.7.0 found a dozen bugs with that one cause, of which the worst silently trained on some of the rows. Their files in `bugs/` are `listings-drop-rows.md`, `tables-with-logs-are-read.md`,
`passing-faults-of-storage.md` and `lost-file-discards-forest.md`.

## The design

`_storage/systems.py` alone imports fsspec, which a test checks. `Place` has every operation, on a literal path. `retries.py` says which failures pass, and `globs.py` searches.
Every request to an asynchronous store passes `_Store.ask`, which counts the bytes under way. A bound on those belongs there, and has not been built.

| Question | Choice | Why not the others |
|---|---|---|
| How to have no cached listings | An instance of our own for each asynchronous store, with its cache switched off. Others' caches are cleared before each request. | Clearing a shared cache races with other threads, which is how s3fs 2026.6.0 lost rows with no fault. The option `use_listings_cache` reaches the clients of some file systems, and fsspec's FTP reads its own cache back. |
| How to expand a glob | Level by level, with `ls`, 16 folders at once. Below `**` or a matching folder, an object store gets one flat listing. | fsspec's walk passes over every `OSError`, and s3fs does not take `on_error`. The cost is that a level is listed whole, except the first on S3, which is listed by the glob's prefix. |
| Who tries again | The door, and botocore's five tries. s3fs's own are switched off. | With all three, one silent read took 125 tries of 15 s. With only the door's, one failed page would repeat a whole listing, and one failed part a whole upload. |
| When to give up a silent request | After 30 s, and the time of all bytes under way at 128 KiB/s | A fixed limit fails slow links, where a small request queues behind large ones. Listings and copies have no known size, so they are left to the client's limits on silence. |
| When the minute ends | A minute after the request's start, at least 30 s after its first failure, and later while other requests succeed | From the start alone, a long upload would get no second try. Without the last rule, switching off s3fs's tries would make a throttled store fail fits that it did not fail before. |
| How to check a whole value | Its digest travels in its parcel, through the cluster | A digest in the file or in its name can be forged by whoever writes there. |
| How to check a range | Each subtree's moved rows have a digest beside their offsets, which also travel through the cluster | Checksums of blocks would read more than is needed. Small blocks would also give up the interpreter's lock thousands of times for each piece. |
| What a loss costs | Another round of the job, in which every stage has a new name, and only the sound trees are kept | Forgetting just the lost result needs each stage to know who depends on it. A loss is rare, and the front is short beside the trees. |

Only the last column's first and third rows were measured, by the tests that found the bugs. The other options were rejected by reading.

## Tests

`test_storage_faults.py` puts a proxy before SeaweedFS, and fails, delays or cuts each request in turn of a listing, `predict_to`, `save` and `load`, a call and a fit. Each must give the same result.
`test_forest_losses.py` loses or damages each working file in turn. `test_listings.py` compares random globs with Python's own.
