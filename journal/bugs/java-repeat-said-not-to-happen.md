# Java said that a repeat of a call that had happened did not

**Found by** the independent test of the clients, in its case `clients/java-repeat-said-not-to-happen`.

**How it showed.** A checkpoint and a call with a chosen number took effect, but their replies were lost. Their repeats, during the same break or
after `close`, got `DidNotHappenException`.

**Cause.** Each request judged only by its own copies. Doubt was kept for numbers and step keys, but not for checkpoints or chosen numbers.

**Fix.** Those keep their doubt too, until they have an answer. A node's `DENIED` or `MALFORMED` for such a repeat also leaves the outcome unknown.

**Tests.** `RerunStoriesTest.aRepeatOfWhatMayHaveHappenedIsNeverSaidNotToHave`.

**Python's client** has the same fix, shown by `test_the_repeat_of_a_call_in_doubt_is_never_said_not_to_have_happened` in `python/tests/test_places.py`. It had made the same mistake for a checkpoint after `close`, and for a checkpoint, step or chosen number that got `DENIED`.

**The case no longer measures.** It drops all replies, and a checkpoint now waits for one before it sends its store, so the store is truly not sent.
`RerunStoriesTest.aRepeatOfWhatMayHaveHappenedIsNeverSaidNotToHave` stalls the store's own answer instead.
