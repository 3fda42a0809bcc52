# Equal repeats of contributions aborted a set

**Found by** the independent test of sets of tasks.

**How it showed.** A level was done again as a new set with equal contributions. It passed with one worker, and was aborted with eight on a
node.

**Cause.** The node added the contributions up. An allreduce refuses a total that has a party that has counted, and a staged total cannot be
taken apart.

**Fix.** Tasks' contributions are staged one by one. Passing a total whose parties have all counted would leave mixed ones. Checking totals
when they are staged would leave a party that counts between that and the commit.

**Cost.** Each task's vector goes through the log, where each node's total did. Merges into a map are still added up.
On a busy machine, 192 contributions of 1 MiB from 48 workers took 1.5 to 5.5 s, and 0.8 to 1.1 s before (eight runs of each).

**Tests.** `TaskStoriesTest.equalRepeatsOfContributionsPassBesideNewOnes`.

**Case.** `sets/equal-contributions-abort-set`.
