# `salvage` of 0.2.0's folders lost data, and gave its all-clear

**Found by** an independent test of suspicions from earlier tests (`salvage-of-old-folders-loses-items` and
`salvage-of-old-folders-loses-deployed-calls`).

**How it showed.** Of 20 queue items, 0 to 2 were in the salvaged backup, and deployed objects that held 200 came back as 0.

**Cause and fix.** `salvage` replays a folder with a node's own loader, so it had [the upgrade's fault](upgrade-loses-queue-item.md), and has
its fix. Each folder is replayed as the last release that ran on it did, which the scan of its log files tells without writing anything.

**Test.** `UpgradedDataIT.soDoesItsSalvage`.
