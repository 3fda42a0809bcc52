# A bystander could not tell a stray copy from a successor

**Found by** the simulator, in seeds 110000171 and 110006978 on 1bcb7d91, and the second symptom in seed 92000616.

**How it showed.** A node that shared no group with B met a stray copy of B, and so refused the true folder. Soon after, another node lost its disk,
and the bystander was given a replica beside B. Its refusal was now a partner's, and its watermark spread to the other members. B gave up
its trust, and only a salvage was left, though only one disk had been harmed at a time.

For fear of that, a trusted node ignored bystanders. So a frozen original whose copy had been vouched for could wake and serve old data, although a
running node knew better.

**Cause.** A bystander recorded any process that covered its watermarks, whether or not any group had let that in.
[Dropping the watermark later](late-refusal-makes-two-harmed-disks.md) needs all of B's partners to answer, and one was gone.

**Fix.** Every packet says whether its sender has served in this run, which means that one of its replicas has had a primary or been one.
A bystander accepts a process that has not, and gossips with it, but records nothing. It records the epoch once the process has served, holds
nothing, redeems a ticket or becomes a partner, and always durably before its own replicas hear from it. So what keeps data safe is as it was.

Each node also keeps the last epoch of each peer that it saw serve. Its refusal says whether the folder lacks that whole run. Such a refusal ends
the folder's trust as a partner's does, since the primary that let the other run in would refuse it too.

| Also weighed | Verdict |
|---|---|
| Ignore learners' refusals | A later self may have promoted the learner. And the watermark would still spread. |
| Record the stray, and remember that it may be forgotten | That would not last through the bystander's restart. |

**What is left.** A node that shares a group with the stray, or that the stray still takes for a partner, records it as before. Strays that are
blank or have started over were [dealt with later](wrong-folder-condemns-current-one.md).

**Cost.** A bystander asks such a process twice a second until it serves. The first message for the replicas from an unrecorded process is
dropped, and sent again. One more small record is written for each run of a peer.

**Tests.** `BystanderStoriesTest.aBystanderThatMetAStrayCanTakeADeadNodesPlace`, and
`anOriginalThatWakesAndIsRefusedOnlyByTheBystanderServesNothing`, which was expected to fail.
