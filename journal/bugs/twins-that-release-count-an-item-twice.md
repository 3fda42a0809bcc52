# Overlapping runs that both released an item counted a later one twice

**Found by** the independent test of the core, as `twins-that-release-count-an-item-twice` and `twins-that-release-spoil-checkpoint`.

**How it showed.** Two runs each received and released an item in the same round. The second was then a round behind, and added a confirmed item again under the next round's key.
If it saved a checkpoint, every rerun from there got `DIVERGED`. It took no fault, in Java or Python, with or without a key.

**Cause.** Only a record with the run's own lease settled a released item. For any other the client kept its number, as if the caller had been told to receive again. But a caller whose `release` has returned goes on.

**Fix.** A twin's record of an equal item, with the same answer, settles it too. If the twin got anything else there, the item stays owed, so every recorded call and checkpoint gets `SUPERSEDED` until the run resumes.
A caller whose `confirm` got `LEASE_LOST` was at first left out, which was [wrong](twin-that-lost-an-item-counts-one-twice.md). One that releases an item which an earlier run confirmed gets it again, since it would otherwise be lost.

With that mended, the case showed a second cause. A run that still trusted its turn did not look for a `receive`'s record, and got a fresh item where its twin had confirmed another. A `receive` now always looks.

The tester also read a third way to fall behind: after `NO_ROOM`, a checkpoint forgot the released item and kept its number, although its store might fail or a twin might record the item.
Now the checkpoint counts the item's number or attempt as used, as one with room does, and the item stays owed until the store has succeeded. Two published traces show it.

**Cost.** A numbered `receive` takes one more round trip. A refused run must resume, and replay from its checkpoint. `DIVERGED` was rejected, since programs take it for a bug of their own and do not resume.

**Tests.** `RerunStoriesTest.twinsThatReleaseTheSameItemStayInStep` and the one after it. `python/tests/test_twins.py` has their likes, and draws schedules of three runs that confirm, release and save.
