# Version 8, and what became of version 6

**Problem.** A dozen fixes change what a log entry does, so they need a version. About eighty lines asked for `CURRENT`, `PREVIOUS` or `isRaised()` and meant
exactly 7 or 6. With only the two constants raised, a cluster of 0.7.0 would have lost its tenants, its wills and the checks of five replicas, and no node could have read its map.
Each now names its version. What is left of `CURRENT` and `PREVIOUS` is the upgrade itself.

## The folders of 0.6.0

Its nodes and clients are refused, but its data must open whole. So must that of a cluster of 0.7.0 whose own upgrade was never finished.

| Option | Why, or why not |
|---|---|
| Put them on trial, as older folders are | An interrupted finish leaves folders of formats 6 and 7 in one cluster, and only some would be on trial. A trial that was given up would also leave files which 0.7.0 ignores, and which this release would later take for a commit that was cut short. |
| Open them in place, and raise the node to 7 at once | It would delete the gates of version 6. But an operator who tried to roll from 0.6.0 could not take the first node back. |
| **Open them in place, at version 6** | Chosen. Nothing is changed before `upgrade finish`, which raises straight to 8. About fifteen lines of gates stay, and so do their tests. |

Deleted: the node's announcing of tasks for clients of 0.6.0, both clients' path for nodes that know no guards, and `previous_release.py`.

## Three traps that only a second raise shows

- A node that is ahead of its map asks the directory to raise that. It asked for `CURRENT`, so a packet of version 7 would have raised a cluster from 6 to 8 with no pins. It now asks for its own version.
- The `upgrade finish` of 0.7.0 takes any node that speaks 7 for ready. On a mixed cluster at version 6 it would have pinned the new nodes to 8, which cuts them off from the old. `pin` and `raise` now carry the command's version.
- A node of 0.7.0 at version 7 says that it is pinned. `status` must not take that for a pin to this release.

The text of `Versions.needsRaise` was also part of one recorded refusal, that of `$cluster replicas`. That one is now a constant in 0.7.0's words.

## The recordings

`format-7.xz` was thought to hold random logs of version 7. They are marked 6: the recorder took a release's format from the number that it greets with, which stayed 6 in 0.7.0.
So only its simulated runs checked version 7's rules. The recorder now reads `Versions.CURRENT`. `format-7-released.xz` is from 83f01360, with three random logs, the seeds 21, 22 and 23,
and logs that begin with entries of 0.6.0. `data-0.7.0-clusters` has that commit's folders and backup. The Python workers that 0.6.0 left half done are now a recorded folder, since the tests no longer build that release.

## Checks on real processes

`outages/rolling-upgrade` passed. The independent test's `rolling_under_load.py` (seed 1, five moves, and a finish that was killed twice) and `upgrade_chain.py` (seed 1) found no difference, with 0.7.0 as the previous release.
A secured cluster of five replicas was rolled too, with one node taken back. While it was mixed, when all nodes were new and after the raise, a tenant's quota held and a dead client's item came back within 0.3 s.
