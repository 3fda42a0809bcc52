# After an upgrade, a half-done worker loses the reads that followed a broken chain

**Found by** the independent test of steps and reads in reruns. A cluster that stays on 0.3.0 does not have it. **It is open, and no fix has been built.**

**How it showed.** Under 0.3.0 a chain broke at its wait limit. The worker went on, read, did some work and died. After the upgrade its rerun read the present, and did other work too, with no error.

**Cause.** A broken chain now [gives back the positions](rerun-runs-broken-chain-twice.md) of its calls that never began. In 0.3.0 they moved the anchor, so the old record has another number. Groups guard only the changes that fall in such a gap.

**What was considered.**

- A group cannot find the record, since its number is a hash of the anchor, and the group never heard of the calls that did not begin.
- A group could refuse every new read for which it has an equal one of 0.3.0. That would stop most half-done workers, with or without chains.
- The reply that breaks a chain could say that its record is from 0.3.0, and the client would then keep the positions. That looks right, but needs a new field in replies, and a checkpoint after `NO_ROOM` would have to count changes around the gap.

**Test.** `RerunsTest.aReadThatFollowedABrokenChainSurvivesAnUpgrade` is expected to fail.
