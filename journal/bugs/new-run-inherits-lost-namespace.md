# A new namespace was closed from birth

**Found by** the independent test of the core (`groups/new-run-inherits-lost-namespace`).

**How it showed.** A namespace was younger than the snapshots that the nodes booted from. `drop` found nothing, and the next namespace had the old token and was closed.

**Cause.** [Generations recurred](new-run-reads-old-runs-data.md), and the verdict of going back never reached the directory.

**Fix.** Generations no longer recur. The node that closes a namespace also tells the directory, which lists one that it has never known as `lost-GENERATION`, so that it can be dropped or reopened.

**Tests.** `EraStoriesTest.aNamespaceThatTheDirectoryLostKeepsItsGenerationAndGetsANameToDropItBy`.
