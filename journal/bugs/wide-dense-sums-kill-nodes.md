# A merge into one very large sum ran nodes out of heap

**Found by** the independent test of memory and disks.

**How it showed.** Sixty clients merged dense float64 vectors with magnitudes from 1e-300 to 1e300 into one key. Two of three nodes ran out of
heap before anybody got `FULL`, with heaps of 256 MiB and of 1 GiB. Many runs passed, since it takes a snapshot at the wrong moment.

**Cause.** An exact sum of such numbers gains a layer for each magnitude, until one key fills the node. An open snapshot shares that sum, and the next
merge copied all of it. A snapshot that keeps too much is given up, but for a single key that was checked only after the call. Heap dumps of two nodes of 1 GiB
each showed 427 MiB of old lower layers under `MapSnapshot.unfinished`, beside 404 and 418 MiB of new ones. An allreduce's open sum had the same fault.

**A wrong guess.** From reading, we blamed the totals that relays and primaries add up, which may reach 34 MiB on any heap. Neither dump had them among
its largest holders. We have no dump of a 256 MiB heap, since six more runs on those passed before the fix.

**Fix.** What a snapshot would have to keep is counted before the call copies it, for every large object, and in a map also for a single key and for the
value that is half written. If that does not fit, the snapshot lets go first. It then begins again and holds its group, as before. Entries apply as they did, so there is no gate.

**Cost.** A call on a large allreduce can now restart a snapshot even if the call is then refused. We did not measure the extra check.

**Tests.** The three stories of deep sums in `WorkingCopiesTest`, each of which runs out of heap without the fix. On real nodes of 1 GiB, no node exited in three runs of 40 s.
