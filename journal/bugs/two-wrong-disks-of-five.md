# Two wrong disks of five lost confirmed calls

**Found by** the independent test of suspected losses: `suspects/two-write-caches-and-late-boot`, `suspects/two-old-disks-and-late-boot` and `suspects/two-clones-give-numbers-twice`.

**How it showed.** After one power cut, two disks had lost their last 200 ms of synced writes, and the third holder of some calls booted 3 s late. Up to 367 confirmed calls were gone for good. Clones of two disks gave the same numbers as their originals.

**Cause.** [The rule for power cuts](../power-cut.md) let a replica in doubt do without one voter if three others had answered, even if those were in doubt too. A call is on three disks of five, so it is found only if the wrong disks and the unheard nodes are at most two together.

**Fix.** `Recovery.canSpareTheSilent` counts only answers that are marked or trusted. The rule by which a refused witness answered as a copy served only the old count, and is deleted. So is the advice to wait a few seconds.
The advice to run `trust-disk` now also asks that no disk has lost synced writes.

**Cost.** After a power cut, the groups of a node that stays down wait for it or for `trust-disk`, as they do with three replicas. So do those of one dead node beside two that reboot together.
On nine real nodes, 53 of 96 counters waited, and all 96 were right within 2 s of `trust-disk --all`. One reboot beside a dead node still needs no operator (`outages/dead-node-and-reboot`). No format changes.
Until a node runs this release, it goes by the old rule.

**Tests.** `FatesOfFiveTest` lets three of five confirm a call, and then gives each node one of nine fates: it stays up, restarts, reboots, boots late or is cut off, or comes back empty, on old files, on an old snapshot or as a clone.
The build runs the 250 cases in which two holders of the call are wrong, and 18 of those failed under the old rule. `-Dfates=all` runs all 10,925 cases with at most two wrong folders, which passed.
`TwoWrongOfFiveStoriesTest` has the history with a ticket that the third reading of the old rule had left open.

The simulator now rolls back or damages a second disk of five like the first, clones whole disks, and lets two disks forget together beside a late or cut-off third (`FolderSlips.forgetTogether`).

**Tests that were replaced.** `outages/power-cut-and-one-stays-down`, `suspects/missed-split-and-power-cut-stops-five` and the story `aPowerCutAfterWhichThePrimaryStaysDownMendsItself` ask for the promise that is withdrawn.
In their place, `SilentVoterStoriesTest` requires the wait, the advice, and every confirmed call after `trust-disk` or the node's return, also after a missed split.
`twoFoldersLeftBehindTogetherDoNotLetEachOtherIn` needed two clones to count by each other. It now requires that they do not, vouches for them, and goes on as before.
