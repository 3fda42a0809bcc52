# One instant across groups, restored into other groups

## The problem

Groups have separate logs and clocks. Images taken one after another can hold a worker's later call and miss its earlier
one. A new cluster of another size has other group boundaries, clocks and waiter numbers, so images cannot be installed
as they are.

## The instant

| Option | Outcome |
|---|---|
| Cut every log at one cluster time | Rejected on paper: cluster time does not order calls in different groups. |
| Pause until every image is written | Rejected on paper: the pause would grow with the data. |
| **Pause, open each image, resume, and then fetch** | Built. An image opens in constant time and saves an object before it changes. |

The pause is in each group's log and runs out on the group's clock. `resume` says whether it was still in force, so a
slow command fails and starts again, and never writes a backup that is not one instant.

With 3 million objects on three local nodes, at a load average near 100 on 32 cores, the pause was 93, 171 and 61 ms, and
the command took 5.0, 6.5 and 4.7 s for 87 MB.

The test's workers add 1 to 40 counters in turn, so any one instant shows a single step down. With the pause made to let
calls through, both restores in the test failed on that.

A mistake found by reading: the command warmed its path with a `resume` under its own id. A late copy of that could have
ended the real pause early and still counted as held. It now uses another id.

## Restoring

Splitting the new cluster at the old boundaries would have let whole images be installed, but would give one node as
many groups as a hundred had. So the command takes images apart into pieces, each addressed to its slots, and the groups
load them through their logs. That took 14.2 s into five nodes and 12.9 s into one, and all 3 million values read back
right from both.

Merging groups forced two rules. Times inside objects are shifted to the new group's clock. Waiters are withdrawn, since
their numbers would collide and their callers are bound to the old cluster; a wait has no recorded result, so a rerun
simply waits again.

Pieces overwrite, so a second attempt needs no wipe. No group opens until all are loaded, so one that is open proves the
data whole, and a rerun then only opens the rest. That proof is why a cluster can be restored into only once.

## One namespace

A whole restore closes every group, which a cluster that serves others cannot do.

| Option | Outcome |
|---|---|
| Read the objects in the command, and write them back by ordinary calls | Rejected on paper. No call sets a lease, a barrier's round, a task's staged writes or a named worker's results, so reruns would count twice. |
| Load into an open namespace that nobody knows of yet | Rejected on paper. A set of tasks would ring its timer, and commit writes that had yet to be loaded into other groups. |
| Seal it under its final name | Rejected on paper. Between its creation and the last seal, a driver could find it empty. |
| **Seal it under a provisional name, load, open, and rename** | Built. A drop's seal already stops calls and timers, and the gate already numbers batches and fences late ones. |

The group puts every piece into the sealed generation, whichever the piece names, and takes nothing from a header but its numbers. A whole restore would also take the header's
dropped generations, which here would drop other people's runs.

Reading the relays found one trap: they remember a generation's name for tenants, and would have refused the owner for good. They now skip provisional names.

The simulator ends some runs by restoring their objects as a namespace into a new cluster that has faults and work of its own. In 725 fresh seeds that happened 345 times, and none failed.

A second reader found two faults:

- **A type was taken for the backup's by its name and version number,** which mean nothing in another cluster. Beside a jar that called its field otherwise, the restore succeeded and the object was empty.
  Another cluster must now have the very same jar. Comparing the fields would not do, since the history that says how to read old objects is kept by version number.
- **The start of a large batch stayed in the gate** after an interrupted restore had been dropped, and took room until the next one. The drop now frees it.

On three real nodes, two backups were taken in the middle of a set of tasks, named workers' allreduces and barriers, held leases and calls of a deployed type. Each was restored beside the original, which kept running,
and the work was finished in all three with exact totals. The command was killed twice and a node once. A client of another namespace had no failed call in 5,618. A run that was restored in the middle of its calls left its original alone.
A restored namespace was held to its tenant's quota, and one that did not fit was dropped again.

## Pipes

| Option | Outcome |
|---|---|
| Write frames to standard output as they are fetched | Rejected on paper. A failover or a move spoils an attempt, and bytes that have left cannot be taken back. A slow uploader would also keep every group's snapshot open, and the stream could not be read back first. |
| **Pass the stream through a temporary file** | Built. It needs local room for the backup. A restore needs that in any case, since it checks the whole before it changes anything, and reads a large value's slices twice. |

The time of the last backup is told to each node, and kept only in memory. Logging it would have needed a new field in a snapshot, for something that Prometheus remembers anyway.
