# After a folder was started twice, a rebooted partner never caught up

**Found by** the simulator, and on real nodes by the independent test of release 0.5.0.

**How it showed.** A partner had met only the copy that stopped, and was then rebooted. It refused the surviving copy, whose word it needed. The survivor
needed that partner's vote to start over. One replica stayed behind for good, or every group stopped while `status` spoke of an election.

| Cause | Seen in | Fix | Test |
|---|---|---|---|
| The stopped copy had been started more often, and a run with a higher number always binds. | Seeds 901008235 and 910009956 of 0.5.0 | The refusal names that number, and a proven folder begins an epoch above it. | `IdentityStoriesTest.aRebootedPeerThatKnowsALaterRunOfTheOtherCopyCatchesUp` |
| Both partners refused a survivor that was still trusted in its own eyes, so nobody counted as lost. | Seed 900052747 of 0.5.0 | The same. Nobody trusts it anew, so `status` names the partners, and `trust-disk` is accepted. | `RefusedByBothPartnersTest` |
| A copy that was never trusted counted as having served, because it had heard a primary. | Real nodes | Only a replica that is trusted or vouched for serves. | `CopyThatHeardOfAPrimaryTest` |
| A partner that had recovered in its other groups refused with a trusted node's weight, though it could not vote in any shared group. | Reading | Only trust in a shared group gives that weight. | `CopyInALargerClusterTest` |

**Why the higher number is safe.** It had been rejected, since a sleeper must not outnumber the copy that replaced it. But the number alone opens nothing: the partner
overlooks only runs up to the epoch in which the folder was last *trusted*. With the new epoch every replica goes back from trusted to marked, and needs a trusted
voter that accepts the folder now. That is exactly what restarting the process a few times would do, and the rules must withstand restarts anyway.

**What still needs the operator.** If both partners are rebooted, or the survivor is too, the cluster has one folder that is known to be old beside a rebooted
node. That node could be on a snapshot which lacks what it shared with the stopped copy, and the manual promises no wrong answer then. So it takes
`trust-disk`, as any lost disk beside a reboot does.

**Checks.** With this change on 0.5.0, the three seeds take the new path and pass. `RandomStartedTwiceTest` passed 600 seeds. Of the first 4,897 seeds from 930,000,000,
two failed, both by a `poll` that got `DELETED`, which seeds without this change show too.

**Cost.** The survivor's groups hold one election. A refusal has one more field.
