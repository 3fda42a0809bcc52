# One client's burst of `await` killed every node

**Found by** the independent test of other bugs' siblings.

**How it showed.** A worker waited for 208 set values of 1 MiB at once, on heaps of 512 MiB that were 90% full. `put-if-absent` did the
same.

**Cause.** Only methods that are marked as reads had their results checked. The test for the whole kind found the same in `put`,
`remove`, `take`, `poll`, an allreduce's `total` and repeated `reduce`, and a checkpoint's `get`.

**Fix.** They reserve their results before they change anything. Those that free room are never refused for a result, but only one may
pass the ceiling at a time. See [the rule](../admission.md).

We later tried the same kind on three real nodes of 256 MiB that held 80 vectors of 1 MiB. Bursts of 320 `put`, `remove` or sparse `merge-and-get`
calls, named or not, ended no node. The first two all succeeded, and most of the third were refused for lack of room.

**Cost.** Such calls are refused sooner on a nearly full node. A log of version 3 that holds such a burst still needs the heap for all
its results.

**Tests.** `BurstsTest.aBurstOfAnyMethodStaysWithinItsRoom`, `RoomTest.onceACallHasPassedTheCeilingOnlyCallsThatFreeRoomStart` and
`FullHeapsIT`.

**Case.** `siblings/awaited-values-exhaust-heaps`.
