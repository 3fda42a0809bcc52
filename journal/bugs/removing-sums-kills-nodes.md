# Removing sums killed nodes that were under their limit

**Found by** the independent test of memory, as `room/removing-sums-kills-nodes`.

**How it showed.** One client removed 40 sums of 4 MB at once. Each result was 32 MB, and two or three nodes died, some again at a restart.

**Cause.** A removal needs no room, since its record is taken to be what it freed. A sum that is read can be eight times its terms.

**Fix.** The record keeps the removed terms when they are smaller than the result (`Context.recordAs`), and a snapshot saves them so. No charge
changes, so a full node still serves `remove`, and old logs replay within their heaps. A restore narrows each recorded result again.

**Cost.** A retry of such a removal packs its result again.

**Tests.** `LongRecordsTest` and `WideSumsIT`.
