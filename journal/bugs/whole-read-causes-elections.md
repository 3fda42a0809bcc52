# Reading a whole large map caused elections

**Found by** the [trial of suspected stalls](../suspected-stalls.md#long-work-on-the-node-thread).

**How it showed.** Three nodes did each piece of work three times, on a loaded machine. Twelve counters were being added to meanwhile.

| Work | Elections before | After | Median counter's longest wait before, in ms | After |
|---|---|---|---|---|
| `all` of a million counts | 8 | 0 | 355 | 82 |
| `all` of a million sums | 4 | 0 | 373 | 22 |
| `HGETALL` of those | 12 | 0 | 1,121 | 46 |

`get` of an exact sum of 8 million doubles, with the merges that made it, cost 16 elections. The `get` now costs none. The merges of 64 MB
cost 4 and 0 in two runs, and in the second the collector paused nodes for up to 430 ms.

A named `all` and a transaction with `HVALS` cost none, but the first
held up every counter. A backup of both maps and the deletion of one cost none either. Audits and saves, like backups, go a chunk at a time.

**Cause.** Only entries left the node thread, and only if their length or their group's last entries said that they would be slow. These calls are a few bytes long.

**Fix.** A relay marks the calls that may read a whole map or a wide sum. A replica looks up their maps' sizes, and leaves the reads or the entry
to its other thread if they come to about 30,000 keys. A follower that cannot look goes by the size of its group. Nothing that is replicated depends on it.

**What else was considered.** Another thread could send heartbeats for a node thread that is at work. That would cover any work, but all the node's groups would
wait for longer than an election takes, and a thread that is stuck would be noticed later.

**Cost.** The map's own group still waits for the read. In a group of over 16 MiB, a map's `get` looks its map up twice, and followers
take entries with recorded reads of maps one at a time. That was not measured. Installing a large snapshot, and an `HGET` of a wide sum, still run on the node thread.

**Tests.** `WholeReadsTest` and `RedisCallTest.theWorkOfAScriptIsForeseenFromEachHashThatItLists`.
