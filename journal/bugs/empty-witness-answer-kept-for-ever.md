# A replica kept a witness's answer from before a split, and was never filled

**Found by** the simulator, in seed 309003125 on 2fb343b6.

**How it showed.** One voter of a new child group had lost its disk, and a second had an empty replica. The third was sound, but the group never had a primary again, although `trust-disk` was run as `status` advised. No answer was wrong.

**Cause.** Of a witness's answers, `Recovery` keeps the one with the earliest position, so that its target holds still. A witness that has yet to apply the split answers with no position at all. That answer was kept
for good, so there was nobody to copy from.

**Fix.** Such an answer gives way to a later one. Any answer to the same life was already good enough, so no rule of safety changes, and it costs nothing.

**Test.** `EmptyWitnessTest`. We did not show it on real processes.
