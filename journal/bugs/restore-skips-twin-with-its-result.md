# A backup in which two groups had recorded one call number could not be restored into fewer groups

**Found by** reading the fix for [a second attempt](second-restore-misses-shared-result.md).

**How it showed.** Release 0.3.0 let a client use one number for calls to two groups. If the second call had a long result that another
record shared, a group that took over both ranges refused the restore's pieces. On real nodes, both attempts failed with "a record's result
has not been loaded".

**Cause.** A result goes only with the first of a slot's records, and the others refer to it. The merged group already had a record of that
number, so it skipped the second one, and with it the result.

**Fix.** A restore notes the hash of every record's client and number in a set of bits. Later records refer only to a result that came with
a number that was surely new.

**Cost.** The set takes about 8 MiB in `muster restore`. When two hashes meet by chance, a result goes once more.

**Test.** `RestoreTest.aResultIsLoadedThoughTheRecordThatBroughtItHasATwinInAnotherGroup`.
