# `delete` left takers and acquirers waiting

**Found by** the independent test of the clients, in its case `clients/delete-leaves-taker-waiting`.

**How it showed.** A driver put a last item and deleted the queue. About half of the takers then waited for ever, in a queue that their waits had made
again.

**Cause.** A delete between a grant and its confirm, or its time to live, gave `LEASE_LOST`. Clients took that for an expiry, and asked again.

**Fix.** A request that is made again names the number of the grant that it lost. Numbers rise across deletes, and each queue and semaphore now
remembers where its own began. So it answers `DELETED` for a lower one, even if another waiter has made the object again. A copy of a request whose
grant was lost on its way gets the same answer. Older entries are kept apart by `LogRules.knowsDeletedLeases`.

**Cost.** A queue or semaphore holds one more number, which is not charged.

**Tests.** `GroupLeasesTest.aRequestThatLostItsGrantToADeleteEndsThoughTheQueueIsMadeAgain`, and the two stories of a delete in `LeaseStoriesTest`.

**Python's client** has the same fix, shown by `test_a_delete_just_after_the_grant_ends_the_wait` in `python/tests/test_leases.py`.

**The simulator's model** let a take end with `DELETED` only if it had found the queue empty. Seed 89 had one that began at a queue of ten items, just before a delete. The model now
allows that only for a take that asked again while an item was free. A delete must still fall within the take. Where the clients' frames are seen, asking again means a second request, or a copy
of the first that was sent or logged; `HistoryTest` has a story of each. A real cluster's record has no frames, so there any take may have asked again: a refused confirm makes it do so at once. Requiring the time for a repeat made `lost-replies` reject a take of 30 ms.
