# Safeguards that gave way in silence

Each of these was found by a trial from the manual. None was decided by a measurement.

| Fault | Chosen | Rejected |
|---|---|---|
| The nightly `backup` of an empty, refounded cluster replaced the only backup. | Refuse a file whose label names another cluster. | Renaming the old file: `restore nightly.backup` would then load the empty one. |
| Copying `DIR/node` after a renewal revived a withdrawn token. | The command names the two files to copy, and the manual changes tokens in `DIR/node`. A node refuses a file with a token that has been gone for a minute, and keeps their digests in its data folder. | Remembering at once: a file caught half written would withdraw good tokens. Remembering only in memory: the next restart would take the stale file. Counting a change between two starts: one start with the wrong folder would withdraw everything. |
| Half of a line was a valid token, if the writer paused for a second. | A new last line with no line break is refused unless it has 64 characters, or a link was turned to the file. Comparing inodes, as at first, missed a new file. | Demanding the line break of every file. The test of pods failed: a mounted Secret has none, so the withdrawn token lived on. |
| A wait whose token was withdrawn retried for ever. | Fail the calls once two nodes have refused the client for 15 s. The client goes on trying. | Failing at the first refusal, which would turn one misconfigured node, or a rotation in progress, into failed workers. |
| A blank node was ready, as it had no replica to call itself recovering. | Ready means holding every settled group that the map gives it. | Waiting for moves too, which would take a growing cluster's new nodes out of the Service. |
| `salvage` vouched for a folder that another had seen grow old. | Compare each folder with the others' watermarks. An old one gives data, but is no witness. | Refusing it: it may hold the only copy of a group. |
| `muster call` took a reused name for the newest run. | Only a plain read does. | Refusing only `--client`: an unnamed straggler's `count-down` spoils a run just as well. |
| A deployed type's renamed field started afresh in every object. | `deploy` compares the fields with the deployed jar's, and wants `--drop-fields`. | Failing an object's calls when it holds an unknown field: objects from before the upgrade would stop working. |
| Kubernetes rolls past an unready pod under `Parallel`. | `OnDelete`, and a loop on `status --wait`. | `OrderedReady`, under which the first founder never becomes ready. A `preStop` hook, which only delays the kill. |

## Breaks between releases

`int32:5` became an array in every call. It is now one only where text makes no sense. Sums of float32 and int32 keep their types,
since arrays that travel at their own width were asked for; the changelog has the conversion.

A worker that 0.1.0 left half done replayed, made new writes, and was then refused at a call in doubt. Letting it replay but not write would
need a mark on replayed results, for one upgrade's sake. Instead a group that has old records of a name refuses that name's program. A
rerun's first call goes where its first run's did, so it is refused before any write. Old logs replay by the old rule, and old results
can still be fetched by number.

## Memory outside the heap

The JVM's default cap on direct buffers equals the heap, which together is 120% of a pod. With TLS, two processors and a heap of 2.4 GB,
they peaked at 13 MB under 1,500 workers with 64 KiB each, and at 37 MB under 48 with 8 MB each. The manifest's cap of 896 MiB is what
the pod has to spare, so it is met only where the kernel would soon kill the node without a word.
