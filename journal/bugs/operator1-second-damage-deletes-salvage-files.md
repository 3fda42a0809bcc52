# A second damage deleted the files that the first had set aside

**Found by** the second independent test of the operator's tools.

**How it showed.** A failing disk held the last copy. After a second bad block and a restart, 17 `damaged-*` files were one, and
`salvage` found none of 1,030 objects.

**Cause.** `LogRecovery` deleted them so that names could not collide. A crash between the new segment and the renames also left
files that the next start deleted as unneeded.

**Fix.** A node never deletes such files. New segments are numbered past those set aside, so names cannot collide, and salvage needs
no second naming scheme. Any start that finds damage still to be acted on sets unneeded files aside, and syncs the renames.

**Cost.** Each damage takes more disk until the operator deletes the files.

**Test.** `DamageTest.noLaterDamageOrCrashLosesWhatWasSetAside`, which also crashes the first start at every step.
