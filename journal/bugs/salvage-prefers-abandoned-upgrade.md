# `salvage` preferred the folder of an abandoned upgrade

**Found by** the independent test of other tests' leads: `loose/salvage-prefers-abandoned-upgrade`.

**How it showed.** One folder was committed, the old release went on with the others, and `salvage` was given all four. Up to 26 of 48
counters lost an add that all three current folders held.

**Cause.** Terms and indexes of two histories were compared. The check for that knew only upgrades from 0.1.0.

**Fix.** `AbandonedUpgrades` goes by the upgrade's verdict, and refuses the mix. A folder of an earlier format has gone on if its log no longer
ends where the trial that the verdict names began, or if it has seen the upgraded node at a point that the upgraded folder lacks. Two verdicts
for one format are two upgrades. A plain copy from before the upgrade is still accepted.

**Tests.** `TrialStoriesTest.aSalvageDoesNotMixAnAbandonedUpgradeWithWhatWentOn`.
