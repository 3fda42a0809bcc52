# A rerun that released a confirmed item counts it again in its next round

**Found by** reading, after [its sibling](twin-that-lost-an-item-counts-one-twice.md) was fixed.

**How it showed.** In each round a program receives an item in a block, and then adds it under the round's step key. If the block raises, it skips the round. The first run confirms and adds item 1 in round 0.
In the rerun that block raises, and round 1 gets item 1 again. The sum is 2, with no error, with or without a key. It takes no fault. It was run in Python on real nodes, and Java's code has the same rule.

The rerun does differ from the first run, since it releases where that one confirmed. But the manual promises it `DIVERGED` or `SUPERSEDED` for that, and it gets neither.

**Cause.** The release of a replayed item is answered by the client. When the run goes on, it tries to record the item, and finds the confirm's record under the same lease.
That neither settles the item nor counts as a rival's (`rival_in` in Python's `items.py`, `UnconfirmedItem.judge` in Java). So the client keeps its number or attempt, and the next `receive` replays the same record.
This was meant to keep a confirmed item from being lost, and is right only for a program whose next `receive` repeats the round.

**Fix.** In both clients, only a record of a released or lost item settles one. A confirm's record is a rival's whatever its lease, so the run gets `SUPERSEDED` until it resumes, and then gets the item at the right place.
A Python result that is dropped unread, as after an interrupt, is still not owed if it was confirmed, since its caller has seen nothing and repeats the `receive`.

Copies needed more. Whoever recorded a copy's item first entered its lease as the run's own, so the earlier run's confirm of that lease would have passed for another try's. The entry now says which kind of record it is for.
A `resume` deletes the entries, or the confirm from before it would pass likewise. A try that confirms a replayed item makes an entry too, so a job that is tried twice in a rerun does not stop its worker.

**Cost.** A rerun that would have tried the same round again must resume too, and so must a run that releases an item after its given-up confirm has got through. Both make the very calls of a program that goes on to its next round.
A rerun that releases only where its first run did is not affected. But one whose work fails by chance gets past the confirmed items since its checkpoint only when none of them fails, and one that always fails there never does.
Such a program must try again before it releases. A run that uses the key of a confirmed `receive` again, and releases that item, is refused too. A run with forks or copies makes one more write for each `resume` and each replayed keyed confirm.

**Rejected.** To hand the item out again and refuse only later steps would spare programs that make none, but a fork's steps cannot be stopped that way.
To let a copy from the same pickle have the item again fails for a pool that unpickles one client for all its rounds.

**Tests.** `RerunStoriesTest.aRerunThatReleasesAConfirmedItemMustResumeToGetItAgain`, and in `python/tests/test_items_counted_once.py`, `test_a_rerun_that_skips_a_confirmed_item_does_not_count_it_in_its_next_round` and the three after it.
The Java story and `test_a_rerun_that_releases_a_confirmed_item_cannot_pass_it` used to require the item at the next `receive`, which is the double count.
