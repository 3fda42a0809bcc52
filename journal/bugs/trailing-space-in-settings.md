# A space after a setting made a fourth zone

**Found by** the independent test of a newcomer's work.

**How it showed.** With `zone=a ` on one node, the loss of zone a stopped half the objects. A space after `data=` started a node blank.

**Cause.** `Properties` keeps trailing spaces, quotes and comments in a value.

**Fix.** Values from the file and the environment are stripped, as are zones and machines from flags. A value in the file that begins with a quote or
holds a comment is refused.

**Cost.** Settings files with quotes or such comments must be changed, as the changelog says.

**Tests.** `NodeSettingsTest.whatNobodyCanSeeInTheFileIsLeftOut` and `quotesAndCommentsAreNotTakenForPartOfAValue`.

**Case.** `user/trailing-space-in-settings`.
