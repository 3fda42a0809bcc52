# One `put-all` stalled the whole cluster

**Found by** the independent test of the store at its limits, as `brink/one-put-all-stalls-cluster`.

**How it showed.** A `put-all` of 10,000 items of 1,000 bytes took 11.5 s on an idle cluster, and held up other groups' counters for as long. With 4,000 bytes it missed its deadline.

**Cause.** `Canonical.result` sized each value's array by all the bytes that were left in the call, since a large value used to be the last argument. `put-all` calls it for each item, so 10 MB of items allocated 50 GB on each replica.
A task's `put_all`, the Redis port's and a restart's replay took the same path, and a `compare-and-set` allocated its new value's length for the expected one.

**Fix.** The array is sized by a walk over the one value. A value that the walk finds malformed is still left to the copy, so every refusal is the one that old logs hold.

**Elsewhere.** No other use of a reader's remaining length sizes an array inside a loop over items.

**Cost.** A stored value is stepped over once more. That takes constant time for text, bytes and plain arrays.

**Test.** `CallCostsTest.aCallOfTheMostItemsAllocatesInProportionToItsLength`, and `aCallOfManyKeysAllocatesInProportionToItsLength`, which passed before too.
