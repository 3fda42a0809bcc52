# Unpacking a release under a running node failed its deployed types

**Found by** a new independent test of the operator's tools, with 0.7.0 unpacked over 0.6.0.

**How it showed.** Every call of a deployed type failed, since it "ended the process that runs deployed code".

**Cause.** A node starts that process when it first needs it, from its jar's path, which by then held the other release.

**Fix.** If the file at that path is no longer the one that was loaded, the node copies the one that it still has open (`LoadedPath`). If it cannot, it says that it cannot run deployed code, and so hands over its groups.
A node of 0.7.0 cannot be changed, so the steps of the upgrade now say to unpack into a new folder.

**Test.** `LoadedPathTest`.
