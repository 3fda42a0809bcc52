# One start hid a rotted last write from salvage

**Found by** the independent test of the operator's tools.

**How it showed.** After a power cut, one disk was lost and a bit of another's last frame had rotted. The nodes started, and were stopped for a salvage, which gave its all-clear for a value that lacked a confirmed `set`.

**Cause.** The start dropped the frame as torn and wrote a seal over it, so [salvage's check](operator1-salvage-all-clear-for-damaged-tail.md) saw nothing.

**Fix.** A start that no mark clears first leaves an empty file, named for the lineage that lost its end. A replica that was last trusted in that lineage is no witness, until it has caught up from its peers.

**Cost.** Each such power cut leaves one empty file.

**Test.** `SalvageStoriesTest.norIsOneThatDroppedABrokenLastWriteAfterARebootUntilItHasCaughtUp`.
