# Counts weighed more once they were loaded

**Found by** the tester of the operator's tools, as `u-ops-counts-swell-when-loaded`. Release 0.5.0 has it too.

**How it showed.** Three nodes that maps of merged integers had filled to 89% were 112% full after an orderly restart, and refused counters and barriers.
An identical cluster refused their backup. With integers over 2^41, 96% became 137% or more.

**Cause.** A merged long is a `Count` of 16 bytes. It is saved as a plain result, and was loaded as an array of 24 or 32.

**Fix.** The rule is that nothing weighs more once it is loaded. The tests' own hosts now check that at every reload, of one object and of a whole group. Three things broke it.

- A map now loads every long as a `Count`. Snapshots and digests are unchanged, so earlier releases' files gain too.
- A short vector of longs with an element beyond 32 bits takes 8 bytes more as a result than as a `long[]`. It now counts as the `long[]` in both forms.
  Loading it as one would change the replay of 0.5.0's logs, where [the form decides](../../objects/src/main/java/io/muster/objects/map/DroppedMerges.java) whether a `min` of zeros is dropped.
- A client's page of records doubled as it was loaded, to as much as 64 bytes a record, where a crowd's record or a trimmed page counts 48. It now grows by half.

No rule of the log changes. Replicas already held these values in either form, and a call's outcome goes by `weight` and the room in its entry, which are as they were.
Only the [estimates for 0.3.0's holds](upgrade-margins-for-holds.md) read the heap, and their margins cover both forms of a count.

**Cost.** A `get` of a loaded long builds its result. Those 8 bytes of a wide short vector are on the heap and not counted, which is under a fifth of its entry at worst.

**What is left.** By reading, an allreduce's total of over 1 MiB that just fills its regions is loaded in chunks, which take under 0.1% more. A restore into more groups
repeats a named worker in each group that it has called, as that cluster would have by itself.

**Tests.** `LoadedWeightTest`, over every kind of value and the rules of every release. `FakeHost.reload` and `Replica.reload` carry the rule into all other tests,
of which `RandomCallsTest`, `CombinerTest` and `CrowdTest` failed too.
