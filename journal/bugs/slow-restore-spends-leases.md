# A namespace's restore spent its leases

**Found by** the independent test of the operator's tools: `keeper/slow-restore-spends-leases`.

**How it showed.** About half of 60 locks that were held at the backup were free as soon as the namespace appeared.

**Cause.** Each object moved to the group's clock as it was loaded. A whole restore stops that clock, but a namespace's cannot, since others go on.

**Fix.** From version 8, the gate notes the group's time when the restore begins. Every batch is loaded as of that instant, and `restore-finish` moves the namespace's timers and wait limits on by the time that has passed.
Shifting all that was loaded at each batch needs no saved time, but takes time in proportion to the batches times the leases.

**Cost.** A gate that is in such a restore has a new saved form. The finish takes time for each object that has a timer or a waiter.

**Test.** `NamespaceRestoreTest.aLeaseLosesNoTimeWhileTheRestIsLoadedThroughARestartAndASplit`.
