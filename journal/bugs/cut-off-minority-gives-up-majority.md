# A cut-off minority that held the directory gave up healthy nodes

**Found by** the independent test of large clusters.

**How it showed.** Three of 14 nodes were cut off, and gave up four of the others. No data was lost.

**Cause.** The directory counted as a survivor every node that nobody had accused. A node has six watchers at most, so most of the far
side had no accuser in reach.

**Fix.** Before it gives anybody up, the directory's primary must have just heard from more than half of the active nodes, and from three. It
asks those that it has not heard for a pulse.

**Cost.** A repair may begin a quarter of a second later, and that primary dials every node once.

**Test.** `HousekeeperTest.aMinorityThatIsCutOffWithTheDirectoryGivesUpNobody`.

**Case.** `fleet/cut-off-minority-gives-up-majority`.
