# A short lease lapsed while its client rested after a pause

**Found by** the test of [backups' pauses](backup-pause-expires-live-leases.md). It has no case.

**How it showed.** A live worker with a lease of 300 ms lost its task just after a pause, though the pause took nothing from the lease.

**Cause.** A client took one late renewal as proof that its lease had lapsed behind [a slow log](late-renewals-fill-a-slow-log.md), and rested for the remainder of a second. Python also rested after a renewal that it had given up, so none might be waiting when the pause ended.

**Fix.** A late answer that follows two prompt ones brings no rest, in both clients and the standby. Python never rests after an unanswered renewal, since the deadline of a second already keeps those apart.
Resting only after two late answers in a row was tried first. It sent seven renewals where the test of a slow cluster allows six, since each lucky prompt answer bought another.

**Cost.** One more renewal each time that a cluster turns slow. The three seeds that the rest had mended still pass at 31de2fe4 with the new client, in 141, 164 and 224 simulated seconds, against 141, 167 and 217.

**Tests.** `PausedLeasesTest.aLiveWorkerKeepsItsTask` with 300 ms, and `test_a_short_lease_is_renewed_in_time_after_a_pause_that_took_nothing_from_it`.

**Still open.** Two such delays with fewer than two prompt renewals between them look like a slow log, so the lease can lapse after the second. Only the set knows whether it had lapsed, and `renew` would need a third answer to say so.
`PausedLeasesTest.evenIfTwoRenewalsInARowOfAVeryShortLeaseMeetPauses` is expected to fail.
