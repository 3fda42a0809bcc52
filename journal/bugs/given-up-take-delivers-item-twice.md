# A take that was given up could deliver its item twice

**Found by** a review of the manual's caveats. An independent test of the clients then showed a second effect, in its case
`changed-error-item-is-put-back`.

**How it showed.** When a take missed its deadline during its confirm, its error held the item, and an unnamed client also put the item back. A caller
that used the error's item doubled it, and one that changed it changed what was put back.

**Cause.** The item had two owners.

**Fix.** An error holds an item only if the client will not put it back. Otherwise the item goes to its queue, or to `close`'s error. It still goes to
the queue's end: its confirm has removed it, and later items may have been delivered since, so its place cannot be restored.

**Tests.** `ItemOwnersTest`, `LeasesTest.aTakeThatMissesItsDeadlineWhileConfirmingPutsItsItemBackAndDoesNotAlsoShowIt` and
`ClosingStoriesTest.theCloserAloneGetsTheItemOfATakeWhoseConfirmIsNotAnswered`. The simulator's model of a queue learned from the error which item
might be put back, and now reads that from the client's frames, in `Confirms`.

**Python's client** has the same fix, shown by `test_a_takes_item_ends_with_one_of_its_queue_its_caller_and_the_closer` in `python/tests/test_ownership.py`.
