# A large reduce of the wrong shape failed its round only after ten seconds

**Found by** the project's own [check of rounds](../checking-rounds.md), which left it open.

**How it showed.** A party had counted, and the others came with another shape. Their calls stayed at their nodes for the whole hold.

**Cause.** Held piles were compared with each other, but not with the round that was already open.

**Fix.** The primary compares them with the open round too, and has them logged at once if they differ. Monitoring [sees held parties](held-reduce-shown-as-missing.md) too.

**Tests.** `HeldRoundStoriesTest.soDoesOneWhoseOnlyRivalHasAlreadyCounted`.
