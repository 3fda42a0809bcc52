# A wide `merge-all` that met a NaN killed every node

**Found by** the independent test of merges, barriers and allreduce.

**How it showed.** A call of 4 MB with 690,000 counts and one key that held a NaN killed three nearly full nodes of 256 MiB, and again
at each start.

**Cause.** The quick way for short values gives up on such a key. The general way then built several objects for every key, before it
asked for room.

**Fix.** A combined call of over 16,384 keys is read where it lies, one key at a time, as a lone one already was. No result changes, so
logs that already hold such a call replay.

**What else was weighed.** Refusing the combined call would have needed a gate, and would have rescued no log.

**Cost.** Such a call is read four times.

**Tests.** `WorkingCopiesTest`, which applies it in a heap of 72 MiB.

**Case.** `rounds/wide-merge-all-onto-nan-kills-cluster`.
