# `salvage` cleared replicas that differed if one log was shorter, and nothing named the keys

**Found by** the independent test of the operator's tools, as `salvage-clears-differing-copies-of-unequal-length`.

**How it showed.** One replica of 0.5.0 made a `min` of zeros, two dropped it, and snapshots covered it. The right one stopped a call before the
others. `salvage` said that nothing was missing, and 10 to 12 of 12 keys were wrong. An upgrade of such folders was refused, but named no key, and
advised a backup that held the wrong side.

**Cause.** Only copies whose logs ended alike were compared, and only by their digests.

**Fix.** `Disputes` replays two copies to the end of the shorter log, or to the later snapshot if that end was never committed. If they differ
there, `Differences` names every object and key. The dispute covers groups that were split off since. If one copy's snapshot is past the other's end,
nothing can tell a difference from a later call. Folders of an earlier release then get no all-clear, unless their objects are equal.

The refused upgrade says that a backup may hold the wrong side, and sends the operator to `salvage` for the keys. It does not list them itself:
nodes exchange only digests, and a refused node reads no more messages.

**Cost.** Copies of unequal length are loaded again, and two that differ are in memory together. An earlier release's replica that was merely far
behind costs the all-clear.

**What is left.** In one run of the case, each folder was restored alone: 2 keys differed, and both were named, but 8 more were wrong alike on all
three. Once snapshots cover those merges, no folder shows them.
A folder that is not given cannot be compared. An `outvoted-*` file is named, but its keys are not.

**Tests.** In `InheritedDifferenceTest`: `norIfTheLogOfTheOneThatDiffersIsShorter`, `norIfTheOthersSnapshotsArePastItsEnd` and
`theRefusalLeadsToASalvageThatNamesTheKeys`.
