# Tasks with many small writes ran nodes out of heap

**Found by** the independent test of memory and disks.

**How it showed.** Twelve workers each added to 60,000 counters of their own in one task, on three half-full nodes of 256 MiB. One or two nodes
ran out of heap, where the workers should have got `FULL`.

**Cause.** An attempt of 1.5 MB becomes a piece for each slot, and the node made a call for every piece at once, to stage it and again to apply or
discard it. It went on staging after a refusal. Each relay checked the node's total before any had counted its attempt, so several got in together.
And a recovery began its discards again every 250 ms while the last were still under way.

**Fix.** A batch has at most 2,048 calls under way, and stages nothing after a refusal. An attempt is counted before it is read. A recovery
ends only when its discards have. All twelve workers now get `FULL`, in two runs of two. We did not measure what each of the four changes adds.

**Cost.** An attempt takes one more trip through the log for every 2,048 pieces.

**Test.** `ManyPiecesTest`, for the first two changes.
