# One unreadable sector of a snapshot stopped every start

**Found by** the independent search for siblings of known bugs.

**How it showed.** The node exited three times with only "Input/output error".

**Cause, fix and cost** are those of [the same fault in the log](bad-sector-blocks-start-and-salvage.md). Only the snapshot's group is refilled.

**Test.** `DamageTest.aSnapshotThatCannotBeReadIsDamaged`.

**Case.** `siblings/unreadable-snapshot-stops-node`.
