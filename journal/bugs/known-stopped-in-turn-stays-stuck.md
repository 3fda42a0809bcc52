# After all three nodes have stopped, the first two that return do not serve

**Found by** the independent test of earlier suspicions. **It is open, and has no safe fix.**

**How it showed.** Three nodes were stopped one after another, and the first two were started again on their own folders. They hold every
confirmed call, and served nothing until the third returned or an operator ran `trust-disk`. In 0.3.0 that took SIGTERM. Since the fix of
[two folders that were left behind](two-old-folders-after-moves.md), any way of stopping does it.

**Why no fix exists.** Take two runs in which A and then B stop while C runs.

1. C stops too, and A and B are started.
2. The folders of A and B are copied to other machines, which C accepts. Calls are confirmed. All three stop, and the original A and B are started.

Nothing touched the disks or the memory of the original machines after they stopped, and in both runs they hear only each other. So they
do the same in both. Serving is right in the first and hands out numbers twice in the second. The only ways out are to refuse the moves
of run 2 without an operator, which needs a command just the same and rests on deleting the originals, or to wait. We wait.

Copying can change the originals' access times, which would tell the two case scripts apart. We did not use that: a copy from a snapshot, or from
a disk that is mounted with `noatime`, leaves no such trace, and run 2 would then hand out numbers twice.

The argument does not cover the two that stopped *last*, had they seen the first one's process end. But a closed connection does not prove
that, and a cut-off node looks the same, so they wait too.

**What the operator sees.** `muster status` names `muster trust-disk` for both nodes, which loses nothing.

**Tests.** `IdentityStoriesTest.afterAllThreeHaveStoppedTheFirstTwoBackWaitForTheThird` shows the wait.
`afterAllThreeHaveStoppedTheFirstTwoBackAreToldToRunTrustDisk` checks the advice and follows it.

**Case.** `leads/known-stopped-in-turn-stays-stuck`.
