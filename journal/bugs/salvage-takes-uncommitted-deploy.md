# A salvage took a deploy that had never been committed

**Found by** the independent test of the operator's tools (`salvage-takes-uncommitted-deploy`).

**How it showed.** A deploy reached only a cut-off primary, which died, and another jar was deployed under the same version. A salvage of all three folders gave its all-clear, and put the first jar in every group.

**Cause.** The newest types were gathered from every copy, also one whose last entries had been overruled, and a tie of versions goes by the jars' hashes.

**Fix.** Only the copies that the salvage takes have a say.

**Tests.** `SalvageStoriesTest.aDeployThatOnlyACutOffPrimaryLoggedIsLeftOut`.
