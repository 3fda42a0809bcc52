# A full disk flooded the node's log

**Found by** the independent test of memory and disks, as a lead.

**How it showed.** Another program kept all but 2 MB of a real node's disk for 15 s. The node logged `The disk is full` and `The disk takes writes again` 115 times each.

**Cause.** A snapshot that meets a full disk is given up, so its waiting write has nothing left to do, and that counted as a success. The next snapshot began at once, and met the same.

**Fix.** The two lines now mark a spell, which ends after 100 looks at the disk with no write refused. That takes some seconds. The same trial then logged each line once.
The node still begins snapshots that may not fit, since that is how it finds room again.

**Test.** `FullDiskSpellTest`, which covers the rule and not the lines themselves.
