# Every group held its own copy of each jar

**Found by** a review of the code for the causes of the other crashes.

**How it showed.** It was not seen on real nodes. A cluster may have 8 MiB of jars, and each of 12 groups held them uncounted, once for
each type after a restart.

**Cause.** A jar is read from each group's log or snapshot.

**Fix.** A process keeps one copy of equal jars.

**Cost.** None.

**Tests.** `DeployedTypesTest.allGroupsShareOneCopyOfAJar`.
