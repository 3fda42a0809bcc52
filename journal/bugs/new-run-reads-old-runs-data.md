# A new run was given a lost run's generation

**Found by** the independent tests of the core and of other tests' leads (`loose/new-run-reads-old-runs-data`).

**How it showed.** The directory's three nodes booted from snapshots. The next namespace got a used generation, and 21 of its 48 untouched counters held another run's values.

**Cause.** Generations were counted up from state that goes back with the disks, and groups know a namespace only by that number.

**Fix.** Going back always brings a new primary, whose first entry has 32 random bits. The directory's state now keeps those, and the first namespace of each era leaps ahead by them.
The directory also keeps the intervals that it has given out, so that a salvage names a lost generation below the last, and does not drop it.

| Also weighed | Verdict |
|---|---|
| A random generation for each namespace | Every group keeps the dropped ones as intervals, which would grow with each run. |
| The cluster's time | Likewise, and a machine's clock can go back with its disk. |
| Asking all groups at each `create` | It would wait for any stuck group, and miss a token that is not yet in use. |

**Cost.** A generation takes about five bytes in each call instead of one. Two runs still collide with a chance of about one in four billion for each lost namespace.

**Tests.** `EraStoriesTest.aNamespaceThatTheDirectoryLostKeepsItsGenerationAndGetsANameToDropItBy`.
