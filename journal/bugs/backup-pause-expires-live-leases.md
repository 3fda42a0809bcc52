# A live worker lost its lease during a backup's pause

**Found by** the simulator, in seed 1200009863 at dcd2b53f9, and again in 1200017125 at 90067f16d, which passes there with the clock stopped. It has no case.

**How it showed.** With no fault for two seconds, a worker lost a lease of 1.5 s, and its set was aborted. The one group was splitting into 32, and the worker's home had just joined.

**Cause.** Neither of those. Routes followed each split within 120 ms, and both of the worker's homes got prompt answers: `LATER`, "a backup is being taken". A backup had paused the group from about 7.8 s to 9.2 s.
A pause keeps renewals out, but the group's clock ran on, so the entry that ended the pause expired the lease. One pause is at most 2 s, so a lease of ten seconds was lost only to several in a row.

**Fix.** A pause is counted down by itself, and its time never reaches the group's clock, as a restore's does not (`Gate.absorb`, under `LogRules.stopsClockInPauses`). That covers every kind of lease, and a group that splits hands the rest of the pause on.
A home used to wait up to a second before it sent a call again that had been put off for long. It now sends a renewal that met a pause again within an eighth of a second. With only the first change, a lease of 600 ms was still lost.

**What else was considered.** Letting renewals through the gate would keep times to live exact. But a renewal can give a term or revive a task's lease, and it leaves a record, so a backup would no longer be one instant.

**Cost.** Times to live, wait limits and dead holders' leases last longer by each pause: about a tenth of a second, or 2 s if the command dies. Renewals are sent more often during a pause.

**Tests.** `PausedLeasesTest.aLiveWorkerKeepsItsTask` and `liveHoldersKeepTheirLeasesAndDeadOnesThenLoseThem`.
On real nodes, a Python worker with a lease of 1.5 s lost its task to four pauses that ran out, and keeps it now.
The test of [a timer that falls due in a pause](backup-pause-drops-set-timer.md) now runs under version 5's rules, the only ones under which that happens.

**Later.** A lease of 300 ms was still lost after a pause, to [its client's rest](short-lease-rests-after-a-pause.md).
