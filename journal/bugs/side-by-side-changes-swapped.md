# Two changes of one key swapped places in a side-by-side block

**Found by** the independent test of the clients, as `clients-side-by-side-changes-swap`.

**How it showed.** `remove(key)` and then `merge(key, array)` left the key absent, in up to 30 of 30 chains with a large array, and never with a small one. The manual said that "reads and changes of one object stay in order".

**Cause.** Both clients ended a stage only between a read and a change of one object.

**Fix.** They also end it between two changes of one object, unless those are on different keys of a map, are merges of one kind, or only count. Ordering all changes would have made a block of a thousand merges into one map take a thousand steps.

**Cost.** Such changes, as several `put`s to one queue, now take a step each, within the chain's one round trip. The stages are part of a call's number, so a worker that 0.7.0 left half done after such a block may get `DIVERGED`.

**Test.** A trace in docs/protocol-traces.txt, which both clients follow.
