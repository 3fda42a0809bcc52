# A deployed read overtook earlier writes in a side-by-side block

**Found by** the independent test of the Redis port and deployed types (`ports/side-by-side-read-misses-own-deployed-write`).

**How it showed.** A block voted four times and then read the tally, which showed one vote.

**Cause.** A client cuts a block between an object's reads and changes. It took every deployed method that was called by name for a change, so it cut nothing.

**Fix.** Such a method counts as both a read and a change, in both clients.

**Cost.** A block's calls by name of one deployed object run one after another. The cuts are part of a call's record, so a rerun under the new client of such a block from 0.5.0 gets `DIVERGED`.

**Tests.** `SideBySideTest.aDeployedMethodThatIsCalledByNameKeepsItsOrderWithEveryCallOfItsObject`, and its twin in `test_side_by_side.py`.
