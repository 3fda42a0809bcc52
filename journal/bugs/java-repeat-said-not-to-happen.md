# Java said that a repeat of a call that had happened did not

**Found by** the independent test of the clients, in its case `clients/java-repeat-said-not-to-happen`.

**How it showed.** A checkpoint and a call with a chosen number took effect, but their replies were lost. Their repeats, during the same break or
after `close`, got `DidNotHappenException`.

**Cause.** Each request judged only by its own copies. Doubt was kept for numbers and step keys, but not for checkpoints or chosen numbers.

**Fix.** Those keep their doubt too, until they have an answer. A node's `DENIED` or `MALFORMED` for such a repeat also leaves the outcome unknown.

**Tests.** `RerunStoriesTest.aRepeatOfWhatMayHaveHappenedIsNeverSaidNotToHave`.
