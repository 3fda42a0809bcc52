# The fault suite excused `FULL` for calls that free room

**Found by** the review of the fault tests' history.

**How it showed.** Where a disk is made small, `Trial` accepted `FULL` for every `poll` and `remove`, since on an absent object those create it.

**Put back.** Those and `take` have no excuse if the record shows that their object existed: a change had succeeded, and no `delete` can have come between.

**Test.** `TrialTest`.
