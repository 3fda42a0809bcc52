# After an upgrade, a half-done worker lost the reads that followed a broken chain

**Found by** the independent test of steps and reads in reruns. No release had it.

**How it showed.** Under 0.3.0 a chain broke at its wait limit. The worker went on, read, did some work and died. After the upgrade its rerun read the present, and did other work too, with no error.

**Cause.** A broken chain now [gives back the positions](rerun-runs-broken-chain-twice.md) of its calls that never began. In 0.3.0 they moved the anchor, so the old record has another number. Groups guarded only the changes that fall in such a gap.

**Fix.** A group marks a refusal whose record is from 0.3.0 or earlier, also for a run that has joined that release's wait. When such a refusal breaks a chain, both clients let the calls that never began move later reads, as
0.3.0 did. Changes are counted as before, so nothing that makes them happen once depends on the mark. A change may now take a count whose anchor the gap's reads have used, so its own anchor is inverted.

**Measured.** 400 generated Python workers with broken chains were cut short on real nodes of 0.3.0, and rerun twice after the upgrade. Before the fix, 217 got a wrong result. With it none did: 355 finished, and 45 were refused with `EXPIRED`.

**What else was considered.**

- A group cannot find the record, since its number is a hash of the anchor, and the group never heard of the calls that did not begin.
- A group could refuse every new read for which it has an equal one of 0.3.0. That would stop most half-done workers, with or without chains.
- Keeping the changes' counts too would end those refusals. But the rerun would leave new gaps that nothing guards, and a further run that missed the wait's record would make a change twice.
- Keeping only the sequence would let the checkpoint through. But a gap is guarded only up to the old run's highest sequence, so a rerun that added a change could pass the guard.

**Still open.** The rerun gets `EXPIRED` if the old run later changed an object that the chain's unbegun calls would have changed. It can also get that at or after its next checkpoint, if the old run had come so near that its sequence, with the gap, reaches the checkpoint's.
Old log entries must answer as they did, so a group marks nothing until it has applied an entry of this release. Its first primary logs one at once, but a resent change that is answered in that instant would lack the mark.

**Cost.** An old refusal has one more byte. Until that worker's next checkpoint, its reads have two weaknesses that they had in 0.3.0. A run that misses the refusal's record, by skipping an earlier wait, does not share the reads after a change that fills the gap.
And a read of the gap's object that a later run repeats more often can see the present.

**Tests.** In `RerunsTest`, `aReadThatFollowedABrokenChainSurvivesAnUpgrade` and `aRunThatJoinsAnOldChainsWaitSharesItsReadsWithLaterRuns`. Both clients run the trace "a chain that broke before an upgrade moves later reads as it did then, and no change".
`aWorkerWhoseChainBrokeBeforeAnUpgradeGoesOnPastItsNextCheckpoint` is expected to fail.
