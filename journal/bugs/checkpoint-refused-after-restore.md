# After a restore or an upgrade, a worker at `NO_ROOM` could not save its checkpoint

**Found by** the independent test of the operator's tools.

**How it showed.** The rerun of a half-done worker met its quota. Its checkpoint got `CONFLICT`, though no run had made the refused call,
and that call got `NO_ROOM` again. It happened after five nodes' backup was restored into three, and after an upgrade from 0.3.0.

**Cause.** The [fence](no-room-checkpoint-doubles-call.md) counted too many records as changes since the last checkpoint. A restore merged
groups that had heard of that checkpoint with groups that had not, and kept the old records under the new floor. A record of 0.3.0 does not
say whether it is of a read, so it counts as a change.

**Fix.** A restore frees the records that came from a group whose floor is below the worker's highest. It sends the floors twice, so that
the highest is known in whatever order they come. When a rerun repeats a read that an earlier release recorded, the read goes through the
log once, and its record is marked. So are those of the equal reads that followed it, which have the next numbers and the same fingerprint,
since a rerun that polls may do so fewer times.

**Still open.** An old read that the rerun has not repeated still counts, as do the old records that an earlier release's restore kept. The
checkpoint is then refused until the worker has had room to reach its next usual one.

**What else was considered.** Leaving old records out of the count could let a change run twice. A change's number can be traced back to the
hash of its object's name, and compared with the record's slot, but that takes a change for a read if the name has a `{tag}`. Trying the
names of the group's objects misses those that were deleted. Comparing the highest numbers misses a rerun that has added a change.
The highest number of an old change would bound how many there are, but only if a single run made them, and nothing records that. A read's
number can be checked only with its anchor, which no record keeps. So an old read that no rerun names cannot be told from a change to an
object that has since been deleted, and a wrong guess would run that change twice.

**Cost.** A restore sends each floor twice, and the first replay of an old read is logged.

**Tests.** `RestoreTest.recordsOfAGroupThatHadNotHeardOfACheckpointAreNotCountedAsLaterChanges` and
`FencesTest.aReadFromBeforeAnUpgradeIsNotCountedOnceARerunHasRepeatedIt`, with `norAreTheEqualReadsThatFollowedIt`.
`FencesTest.aReadFromBeforeAnUpgradeIsNotCountedIfNoRerunRepeatsIt` is expected to fail.
