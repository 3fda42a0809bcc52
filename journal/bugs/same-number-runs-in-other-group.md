# One client name and number ran for objects in different groups

**Found by** the independent test of the Java client.

**How it showed.** `muster call --client c --seq 1` ran for six of eight counters. Step keys did the same.

**Cause.** Each group keeps its own records.

**Fix.** A node first claims the number or key for the call's object, by a recorded read in one group for each client. A claim for another
object is a `CONFLICT`. That covers every client and port.

**What else was considered.** Claims by the clients would have needed the same logic three times, and a further trip over the slower link.

**Cost.** Each step or numbered call takes a second logged call and a second record, and waits while the claims' group is down.

**On full nodes.** At first a call went on unchecked if its claim found no room, since it may be what makes room. One key then deleted
objects in two groups. Now such a call gets `NO_ROOM`. So that full nodes can still be emptied, the claim of a `remove`, `take` or `poll`
has as much of the reserve as a named client's `take`, and that of a `delete` as much as a small checkpoint. A claim that is never refused
would let ever new keys exhaust the heap. Past the whole reserve only a delete without a step key or chosen number is served.

**Tests.** `ChosenNumbersTest`.

**Case.** `java/same-number-runs-in-other-group`.
