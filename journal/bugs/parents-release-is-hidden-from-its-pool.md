# A parent's keyed release was hidden from a pool that it had forked earlier

**Found by** the tester of named workers' state, in the case `x-state-parents-release-is-hidden-from-its-pool`.

**How it showed.** The parent released a keyed item, and a job of its pool received under that key and confirmed. The parent's next call got `SUPERSEDED`, and since d225f0b3e it did so after every `resume`.

**Cause.** A release left a note only if the client had been pickled, or a fork had left one. So the fork confirmed at the attempt where the parent then recorded its release.

**Fix.** A release leaves a note whenever the client may have forks. That costs such a client one more write and a removal for each keyed release.

**Test.** `test_a_fork_learns_of_an_item_that_its_parent_releases_later` in `python/tests/test_retried_jobs.py`.

**Undone, so it is open again.** The fix's tester found that any step of an earlier fork then recorded the parent's note, so that reruns got `LEASE_LOST` (`y-state-rerun-loses-item-beside-a-busy-fork`), and that a release over a quota got `NO_ROOM` in any process that had forked (`y-state-release-has-no-room-after-any-fork`). The test is expected to fail. Left to try: let a reader record an unsigned note only if its own step has that key.
