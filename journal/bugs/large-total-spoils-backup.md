# A large total made a backup that an identical cluster refused

**Found by** the independent test of values' forms, as `forms/large-total-spoils-backup`.

**How it showed.** Parts of 3.5 MB made a total of 56 MB on heaps of 512 MiB. `backup` succeeded, and `restore` refused the whole file.

**Cause.** A total was saved as one record, and a restore wanted four times its longest chunk free. A named worker's recorded read of a large sum was
such a record too, and so was an unnamed client's, which is not even restored.

**Fix.** Totals, an allgather's values and recorded results of over 1 MiB are saved in pieces. A restore cuts up the long records of earlier formats
(`LongRecords`), and sends a result in slices that lengthen its record, so a second attempt or a restarted replica carries on. Only items that one
call brought still count towards the check of heaps.

**Cost.** A result of 64 MiB is copied and hashed once for each of its 22 slices as it is restored.

**Tests.** `LongRecordsTest`, `LongRecordsOfFormat5Test` and `WideSumsIT`.
