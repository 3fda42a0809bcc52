# A valid task got TOO_LARGE, and its set stayed open

**Found by** the independent test of the core, as `task-that-clears-a-map-is-too-large`.

**How it showed.** A task deleted a map and made one `merge_all` of 40 MB of keys. Its worker was told that the call took 80 MB, and the driver went on waiting.

**Cause.** The home sent each checked key a second time. And it passed on a `TOO_LARGE` of `stage` or `decide` without aborting the set, though workers take that status to mean an abort.

**Fix.** Keys are [no longer repeated](task-that-clears-a-map-kills-nodes.md). A batch of one attempt that gets `TOO_LARGE` aborts its set, unless another attempt has won. The members of a larger batch
always come again in smaller ones.

**What is left.** A merge into keys that its batch has set carries up to a bit for each of its keys. By reckoning, one of over half a million keys that is within 2% of 64 MiB can so pass the limit of a call, which aborts its set.
`PiledWritesTest.aMergeIntoAKeyThatItsBatchHasSetGrowsByLessThanACallHasToSpare` shows the growth, and is expected to fail.

**Tests.** `PiledWritesTest.theCheckOfMergesAfterADeleteKeepsAndSendsNoKeys`, `ManyPiecesTest.aPieceThatIsTooLargeAbortsTheSetBeforeItsWorkerIsTold`.
