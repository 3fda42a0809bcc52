# Two drains at once both passed the check of memory

**Found by** the independent test of the operator's tools.

**How it showed.** Five nodes at about 72% became three at 122%, and both commands exited with 0.

**Cause.** Each command checked its own survey, in which the other node stayed.

**Fix.** The command sends the version of the roster that it checked. The directory refuses if that has changed, and the command surveys
and checks again. Entries of older releases refuse the second argument as they did.

**Cost.** A drain that meets another change of the roster surveys the cluster again.

**Test.** `HousekeeperTest.ofTwoDrainsThatWereCheckedAgainstTheSameMembersOnlyTheFirstBegins`.

**Case.** `operator/two-drains-overfill`.
