# Calls of 1 KB finished totals that outgrew every heap

**Found by** the independent test of memory, as `room/widened-totals-kill-all-nodes`.

**How it showed.** Dense counts under 100, plus a few of 5 billion, gave 32 totals of 32 MB from terms of 4 MB each. All nodes died, and again at each
restart.

**Cause.** A packed block gives every integer the width of its largest. A round's total was kept in that form, and no room was taken for it.

**Fix.** `NarrowForm` holds such a total as a term for each width, and its waiters' records share that. What a total still gains is charged
afterwards, so that later calls wait. Refusing the last party was rejected, since old logs must replay. So was keeping the round's own terms: a
replica that had loaded the total from an old snapshot would then save other bytes than its peers.

**Cost.** An integer total of 32 KiB or more is passed over once more when its round ends. One that is narrowed is packed again for a late reader.

**Tests.** `LongRecordsTest`, `CallCostsTest` and `WideSumsIT`.
