# A task with a wrong shape was partly written

**Found by** the independent test of sets of tasks and waves, as `waves/tagged-maps-skip-shape-check`. The manual admitted three more cases.

**How it showed.** A task set a key of `{level}meta`, and merged a vector of the wrong length into `{level}sums`. The set was aborted only after the task's earlier writes had been
made. So it was if tasks set or removed any key of the map itself, added over 4,096 keys at once, or raced for a new key while a commit took seconds.

**Cause.** One write that was no merge turned the check off for every later piece of its slot. A piece noted only its first 4,096 new keys, and no key that it set. And a
batch that had waited long enough for another's shape was let through.

**Fix.** No two batches are staged together if one could make a merge of the other fail, and exemptions are by key.

- A home follows the keys that its batch sets or removes through the batch's writes (`ReplacedKeys`), since only it knows their order. It tells the group which
  keys of which merge those are, and the group checks all others against the map.
- Each namespace has an index of its staged writes by map (`PendingShapes`), with no cap. It covers values that are set as well as merges. It is derived from the pieces, and so is in no snapshot.
- A batch that clashes with another waits for as long as that is staged. After 2 s, or 10 s if its id is the higher, it contests the other, whose set then gives it up unless it is committed.
  Without that, two batches could wait for each other in two slots, and a dead home's batch would stay for as long as its worker renewed its lease.

**What has no fix.** A write can still be refused after earlier ones have been made, if that depends on a value: a sum overflows, a deployed type throws, a conditional write
decides a key's shape, or a call from outside the tasks changes it. Take a task that writes A in one group and then adds to B in another. After A has been written and read, an ordinary call
brings B to its largest value. The task's sum can then be neither made nor left out, and undoing A contradicts the read. The only way out is to have held that ordinary call off
from before A was written, and so to lock B until the set has decided. B's healthy group would then stop for as long as the set's group is down, which breaks the promise that a
group serves while its own majority is up. Such a set is aborted, and never reported done.

**Cost.** A map whose staged writes have several shapes kept about 120 bytes for each of their keys meanwhile, which were not counted, and [now keeps about 16](keys-that-change-type-stall-their-group.md). A home encodes a total twice if its batch also sets keys of that map.

**Tests.** `ShapeStoriesTest.aTaskThatAlsoSetsKeysWritesNothingIfItsMergeIsWrong` and `aWrongShapeIsFoundBehindThousandsOfNewKeys`; `PieceShapesTest`, which also applies random staged writes in random orders.
