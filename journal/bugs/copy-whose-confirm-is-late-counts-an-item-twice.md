# A copy whose confirm arrives late has its original count an item twice

Only Python has pickled copies.

**Found by** reading the change that lets a job be tried twice without its worker being refused.

**How it showed.** A pickled copy receives item 1 under a key, and gives up its `confirm`. It repeats the step and gets item 10. The first `confirm` then arrives, so the second gets `LEASE_LOST`, and the job returns nothing.
The original skips round 0 and uses the key again in round 1, where it gets item 1 and adds it. A rerun gets item 1 in round 0, and adds it too. The sum is 2, with no error.

The window is narrow. The client follows a given-up `confirm` with a `release`, so the second `receive` must overtake both, and they must stay in order. The test holds them back inside the client, on real nodes.
Nobody has shown that order with faults of the network or the nodes alone.

**Cause.** The original finds the copy's note of a lost item, and a record of another item at that attempt. `is_own_record` says that the record is of this run, so `_record` in `attempts.py` takes it for that of the job's other try,
and drops the note. But here one try made both, and its result is the one that the original uses. The copy would get `SUPERSEDED` at its next call, but makes none.

**Fix.** Each fork and each unpickling has an id, which goes into its notes and into the entries that `own_up` writes. A rival's record is excused only if another try made it.

**Cost.** The original gets `SUPERSEDED` until it resumes, as a run that loses an item to its own late confirm does in both clients. Two tries in one fork count as one.

**Test.** `test_an_item_that_a_copy_confirmed_late_is_not_counted_in_two_rounds` in `python/tests/test_items_counted_once.py`.
