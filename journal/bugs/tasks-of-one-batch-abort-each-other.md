# Sound tasks were aborted for travelling together

**Found by** the independent test of the core, as a lead from its `rivals.py`.

**How it showed.** Tasks each removed or set a shared key, and then merged a shape of their own. Every serial order is valid, yet 27 of 327 sets were aborted.

**Cause.** A batch makes its tasks' writes step by step, so both removals came before both merges. Its home found that mismatch, and aborted the set.

**Fix.** A batch of several tasks that fails its home's check is sent back, and comes again in smaller ones. Only a lone task's failure there aborts the set. Batches that clash are written one after another.

The same program then did 1,721 sets with no abort.

**Cost.** Such tasks are sent more than once. If two of them really differ, the first may be written before the second aborts the set, as when they travel apart.

**Test.** `ShapeStoriesTest.tasksThatTravelTogetherMayEachReplaceAKeyAndMergeTheirOwnShape`.
