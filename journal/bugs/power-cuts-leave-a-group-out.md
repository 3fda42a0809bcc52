# Two power cuts made a node run without a sound group

**Found by** the simulator, in seed 200000370, once [tiny queues had small pieces again](loosened-pieces-in-tiny-queues.md).

**How it showed.** A node lost power twice just after its start, each time while it applied the same slow entry. From then on it left that group out.
Another node's disk was blank, so the group never served again, and `status` advised a salvage.

**Cause.** The note of [failed starts](starting-without-a-group.md) outlived the machine, so a power cut counted as a death by that entry.

**Fix.** The note names the boot in which it was written, and a node clears one from another boot.

**Cost.** After a reboot, a folder that really ends every start dies twice more before its group is left out. Only Linux gives boots an id.

**What is left.** Two kills of the process during one entry look just like two deaths of heap, as the manual says.

**Tests.** `LeftOutGroupsTest.powerCutsAtOneEntryLeaveNothingOut` and `StartNoteTest`.
