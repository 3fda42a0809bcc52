# Two folders that were left behind served old data

**Found by** the independent test of replication and disks. The manual had listed it as impossible.

**How it showed.** Two nodes were moved to copies of their folders, and a counter went on to 10. All three were stopped, and the two
original folders were started on machines that had not rebooted. They handed out 2, 3, 4, 5 and 6 again.

**Cause.** The mark proves that a folder has forgotten nothing that it did *on this machine*. It was taken to prove that the folder
is the node's latest. Two such folders accepted each other and were a majority.

**Fix.** A mark makes a replica `MARKED`, and not trusted. A copy can count only after every other voter has accepted it, so one answer from
a trusted voter of the same group shows that there was none. Without such an answer the replica recovers as after a reboot, from
every voter. A sole voter has nobody to ask and is exempt. The second of waiting for objections, which guarded the same case while the
third node was in reach, is deleted.

The same change closes a case that nobody had reported: two old file copies beside a third node whose *process* had been down since
they were made. Its mark made it a trusted witness, which lifted the rule that copies do not vouch for each other.

| Also weighed | Verdict |
|---|---|
| Any established peer may vouch, whatever it holds | In a larger cluster that peer may have been down during both moves. Only a group's own voters must have met the copy. |
| A mark counts for nothing without a trusted witness | Built first. Then one emptied disk and three crashes needed `trust-disk`, and four stories of a single lost disk failed. So marks still count towards refilling a voter that is present and has lost its data. What is left needs three wrong folders of three, and looks exactly like those stories. `DiskSnapshotStoriesTest.twoFoldersLeftBehindServeNothingBesideAnEmptiedThird` was expected to fail for it. That has [since been fixed](../disks-by-numbers.md), except for cloned disks. |
| Let a marked replica ask only the voters that it knows | The only trusted voter may have joined while it was down, so it also asks whoever writes to it. |

**Cost.** When all of a group's processes have stopped and one does not return, the others wait for `trust-disk`
([the proof](known-stopped-in-turn-stays-stuck.md)). A restart of all of them listens for 1.5 s, as after a power cut. Moving two nodes while the
third is stopped needs `trust-disk --all`. A single restart takes one more round trip.

**Tests.** `IdentityStoriesTest.twoFoldersLeftBehindTogetherServeNothingWhileTheThirdNodeIsDown`,
`twoOldCopiesServeNothingBesideANodeWhoseProcessHasBeenDownSinceTheyWereMade` and `restartsBesideADeadNodeNeedNoOperatorWhileOneProcessRuns`.

**Case.** `core/two-old-folders-after-moves`.
