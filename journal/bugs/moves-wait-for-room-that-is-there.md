# Moves waited for room that was there

**Found by** the simulator, as seed 1100037363 on ba90cef23. Seed 1200000359 on 04da412d5 showed the same, and passes there with this fix.

**How it showed.** A founder was joined by seven nodes, all short of memory. The limits were then raised to 488 MiB or more, and each node held under 200 KB.
Yet two groups stayed on one replica for good, and the directory's primary logged that they could not move for want of memory.

**Causes.** The planner went by old limits, for two reasons. With either mended alone, the seed still fails on its commit. With both, it passes in 68 simulated seconds.

1. The housekeeper had a copy of the node's limit from its start. Only the simulator changes the limit of a running node.
2. A node that holds under a tenth of its limit reports only when it is asked, and `Inventory` asked only while some *fresh* report was over a tenth. Once all nodes were roomy,
   nobody spoke and nobody asked, so the last reports stood for ever. Real nodes meet this if they are restarted in turn with far larger heaps, or if the reports that follow a large delete are lost.

Old reports did little harm until [moves began to wait for room](repair-overfills-nodes.md).

**Wrong guess.** `Moves.wayOutOfStandstill` was suspected. It did as it should with the figures that it had.

**Fix.** The housekeeper reads the limit when it reports. Once the directory's primary has any report, it asks again for each one that is 20 s old.

**Cost.** A cluster that was once over a tenth full goes on with one query and one report for each node in 20 s, until the directory's nodes restart.

**Tests.** `WaitingMovesTest` fails without the first change, and `HousekeeperTest.aRepairThatLackedRoomGoesOnOnceTheNodesAreBackWithFarLargerHeaps` without the second.
