# A record that scales a fraction or a container changed at every call

Release 0.5.0 has it too. e752fd787 refused such calls, but also locked sound objects, and [its repair](normalizing-record-locks-object.md) brought this back.

**Found by** the tester of that repair, in the case `v-last-record-compounds-inside-containers`.

**How it showed.** A record whose constructor multiplied a `long[]` or a `double` by 100, or added a prefix to a list's texts, was set once. Later calls saw 10,000, then 1,000,000, with no error.

**Cause.** Each restore runs the constructor. `Remaking.settles` required only a bare `Long`, `Integer` or `String` to stop changing, so as to excuse the last bits of fractions.

**Fix.** A field in which a record came back different is stored and restored once more, as the next call would do, and must then stay as it is. `Outline` compares everything exactly but fractions,
which may move by 1e-11 (1e-4 for floats) of the largest in their container, or by one unit in the last place for each of its items. Steps of under 1e-3 get three tries to end. `settles` is gone.

**What was tried.**

- Comparing two remakings of the live record, the plan at first, was dropped on reading: a constructor that scales an array in place changes both alike.
- One step with a fixed tolerance refused two sound kinds on a real node: a division by `length + 1e-6`, which settles a step later, and 60,000 floats divided by their sum. Hence the three tries, and the tolerance that grows with the container.
- The new test failed in some JVMs only, and so showed an older false refusal. A record that divides a map's values by their sum was remade from its `HashMap`, but restored from a `TreeMap`, whose order can give another sum. `Remaking` now gives it a `TreeMap` too.

**What follows from it.** `Math.floor(x * 100) / 100` takes 0.58 to 0.57 and then to 0.56, so a call that stores such a value is now refused, while one that loses a cent only once passes.
A constructor that changes a fraction by less than the tolerance cannot be told from rounding. A field in which 0.5.0 stored a scaling record is not locked, and so goes on changing until a deploy.

**Cost.** A call that leaves a record which its constructor changes stores and restores its state one to three more times. Other calls do no more than before.

**Test.** `LikePlainObjectTest.aRecordThatWouldChangeAtEveryCallIsRefused`, and `aRecordThatOnlyRoundingChangesIsKept` for the other side.
