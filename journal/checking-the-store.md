# Checking the log, packed totals and small heaps

Release 0.5.0 writes its log past the cache, keeps totals as packed terms, and makes followers' snapshots off the node thread. This check ran real
processes against three promises: confirmed data is never lost, earlier releases' data opens whole, and nothing that a caller sends ends a node.
The machine had five to ten times as much work as cores, so no time here means anything.

## The one find: blocks cost more than their bytes

On a heap of 256 MiB, four clients ended a node with one `merge-all` each: of 0.7 MB in blocks of two elements, or of 6 MB in empty blocks. Tasks of 5 MB
did the same. Calls of 100,000 keys with one block each did not.

A group reserves room for every block, and all the tests of room aimed there. The home comes first, though. It weighed a lone operand by its encoded bytes, and then
opened it into a pile, where a block of 3 bytes takes 290. Its bounds were sound, and the number that they were given was wrong. Parsing also kept 12 bytes for each empty block of every key at once.

| Option | Verdict |
|---|---|
| Refuse short blocks on real nodes | A full block with one nonzero has 6 bytes, and costs the same 290. Only the limit on a map's size hid that. |
| Limit the blocks in a call | It is one more limit, and does nothing for a task's many writes. |
| Weigh an operand by its blocks, and treat very many blocks as very many keys | Chosen. The existing bounds then hold, and arrays of one block are weighed as before. |

A wave's gatherer still admits parts by their encoded bytes. 108 tasks on 12 nodes, each with 9,600 blocks of its own in one slot, all got `FULL` and ended no node.

## What held

| Trial | Result |
|---|---|
| Direct writes under a recorded load: power cuts that undo random sectors, short and interrupted writes, `EINVAL`, `ENOSPC`, damaged files | No fault in 9,028 answered calls, with 166 unsynced writes torn. |
| A disk filled by another program; other programs reading and mapping the log | Nothing lost. The full disk stops the node, as documented. |
| Four numeric types, with shapes, sparse vectors, `sum`, `min`, `max` and `set`, against an exact model: from a killed 0.4.0 with open rounds, with every step repeated by the new client, through a refill, a cordon, growth to six nodes, audits, backup and salvage | Equal bit for bit. |
| The same from 0.2.0 | Steps and rounds were equal. One set of tasks was caught halfway and aborted, which is intended, so its totals were not checked. The manual had not said so. |
| The same from 0.1.0 | The first run was not healthy within 90 s of growing, as every disk was slow by turns. One with priority was equal through the restart of all nodes. Neither reached backup and salvage. |
| 24 sets committing, two with attempts of 10 MB, when 0.3.0 and 0.4.0 were backed up and killed | The folders, their salvage and the backup all finished exactly. |
| `muster explain` after a restart, a restore and a salvage | The same. |
| Full heaps of 256 MiB: huge shapes as the arguments of 30 methods, 60 frozen Redis readers or takers, totals that widen eightfold when read, new floating layers, masks that fold | No node ended, and all started again. |
| 48 workers that keep merging 2 MiB each into a full heap of 256 MiB | No node ended. Calls were held back, some past a deadline of 25 s, and neither run finished in the time given. |

## A trap for the next check

The log reaches `pwrite` through the JDK's own handle on the C library. A preloaded library that replaces `write` no longer sees the log, so its
power cuts tear nothing, and pass. The one used here replaces `dlsym`, and the run fails unless it has seen a direct write.

It assumes that a sector holds its old bytes or its new ones. A drive that spoils a whole block could damage an acknowledged frame in the block that is written again. The system's cache wrote whole pages too, so that is not new.
