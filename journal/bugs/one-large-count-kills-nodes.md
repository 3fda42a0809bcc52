# One large count made a pile of 58 MB ask for 436 MB

**Found by** the independent test of merges and rounds, as `sums/one-large-count-kills-nodes`.

**How it showed.** Four workers sent `merge-all`s of sparse histograms, with one count of 100,000 in each. The home and then a primary ran out of
heap.

**Cause.** A pile was encoded into one array, sized as if every element had the largest one's width. With a large count in every block the total
really was that long, so a smaller first buffer would not have been enough.

**Fix.** A block whose sum would be longer than the heap of its terms travels as those terms. So a pile's encoding is bounded by the memory that it
has already taken, for tasks' piles too.

**Cost.** Such a block is added up again by each replica.

**Tests.** `CallCostsTest.aPileIsNoLongerOnceItIsEncoded` and `CombinerTest`.
