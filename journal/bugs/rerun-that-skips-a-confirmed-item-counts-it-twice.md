# A rerun that released a confirmed item counts it again in its next round

**Open.** No fix has been tried.

**Found by** reading, after [its sibling](twin-that-lost-an-item-counts-one-twice.md) was fixed.

**How it shows.** In each round a program receives an item in a block, and then adds it under the round's step key. If the block raises, it skips the round. The first run confirms and adds item 1 in round 0.
In the rerun that block raises, and round 1 gets item 1 again. The sum is 2, with no error, with or without a key. It takes no fault. It was run in Python on real nodes, and Java's code has the same rule.

The rerun does differ from the first run, since it releases where that one confirmed. But the manual promises it `DIVERGED` or `SUPERSEDED` for that, and it gets neither.

**Cause.** The release of a replayed item is answered by the client. When the run goes on, it tries to record the item, and finds the confirm's record under the same lease.
That neither settles the item nor counts as a rival's (`rival_in` in Python's `items.py`, `UnconfirmedItem.judge` in Java). So the client keeps its number or attempt, and the next `receive` replays the same record.
This was meant to keep a confirmed item from being lost, and is right only for a program whose next `receive` repeats the round.

**The fix to make.** In both clients, let only a record of a released or lost item settle one, and treat a confirm's record as a rival's whatever its lease. The run then gets `SUPERSEDED` until it resumes,
and after that it gets the item at the right place, so nothing is lost. The cost is that a rerun which would have tried the same round again must resume too, since its calls are the same.
`test_a_rerun_that_releases_a_confirmed_item_cannot_pass_it` expects today's rule, and the simulator's programs must allow the new refusal.

**Test.** `test_a_rerun_that_skips_a_confirmed_item_does_not_count_it_in_its_next_round` in `python/tests/test_items_counted_once.py` is expected to fail. It passes if the block does not raise.
