# A paused node's staged writes held a quota until every worker got `FULL`

**Found by** the independent test of the nodes' fixes in 0.4.0, as [what was left](tasks-contributions-get-full.md) of a burst's refusals.

**How it showed.** The first burst, of 600 contributions from one process, passed six rounds of six on 0.5.0 and since, with and without a pause. A sharper program repeats it. Six workers' tasks each stage 1.2 MB
under a quota of 1 MiB and leave nothing, while nodes are paused for 6 s in turn. All six got `FULL`, at the first pause on 0.5.0 and at the fifth before this fix.

**Cause.** A batch that is staged and not decided was kept for as long as its worker renewed its lease, even through another node. It held the quota, so no task could be done, which other homes took after two seconds as proof that there was no room.

**Fix.** Over a quota, a group asks the set to keep an old batch only for its home's own staging lease. A silent home's batch so goes after 2 s, or 10 s if it had that lease. A home that is refused for a quota waits 15 s.
No entry changes its meaning, since only the question that a primary asks differs.

**Cost.** A worker whose namespace stays over its quota is told after 15 s instead of 2. Other calls that add data still get `FULL` while staged writes take a namespace over its quota, since they are its memory.
A silent home's batch that fills a node, and no quota, is kept as before.

**Test.** `StagedRoomStoriesTest.aFrozenHomesStagedWritesDoNotHoldTheQuotaUntilOthersAreRefused`.
