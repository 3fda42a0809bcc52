# A valid task got TOO_LARGE, and its set stayed open

**Found by** the independent test of the core, as `task-that-clears-a-map-is-too-large`.

**How it showed.** A task deleted a map and made one `merge_all` of 40 MB of keys. Its worker was told that the call took 80 MB, and the driver went on waiting.

**Cause.** The home sent each checked key a second time. And it passed on a `TOO_LARGE` of `stage` or `decide` without aborting the set, though workers take that status to mean an abort.

**Fix.** Keys are [no longer repeated](task-that-clears-a-map-kills-nodes.md). A batch of one attempt that gets `TOO_LARGE` aborts its set, unless another attempt has won. The members of a larger batch
always come again in smaller ones.

**Later.** A merge into keys that its batch had set carried a bit for each of its keys, so one of over half a million keys within 2% of 64 MiB passed the limit of a call. It now carries the gaps between
the places of those keys, which a task's 65,536 writes bound, and a node's `stage` may exceed the limit by that bound. `PiledWritesTest.aMergeIntoAKeyThatItsBatchHasSetGrowsByLessThanACallHasToSpare` shows the first, and
`AdmissionTest.onlyANodesStagingCallMayPassTheLimitAndOnlyByWhatItsHomeAdds` the second.
On real nodes, a task that set 60,000 keys and merged 64 MiB and 40 KB into 600,000 was done.

**Tests.** `PiledWritesTest.theCheckOfMergesAfterADeleteKeepsAndSendsNoKeys`, `ManyPiecesTest.aPieceThatIsTooLargeAbortsTheSetBeforeItsWorkerIsTold`.
