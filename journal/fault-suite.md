# The fault suite

## The problem

The simulator runs the code we ship, but not Netty, real files, signals, heaps or full disks. And a search for a
linearization cannot judge a record in which 6,000 calls to one counter overlap: the simulator's checker keeps, for each
call, all that overlap it.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Checking busy objects | Use them so that right answers are known: counters raised by one, maps summed into, barriers with fixed parties. | Each rule is a sort and a sweep, and took records of 2.7 million calls. |
| Checking everything else | The simulator's search and models, on objects that four callers share for 600 calls. | No second checker to get wrong. Fresh objects keep each search short. |
| Partitions | A proxy at each node's advertised address, which learns the sender from the first frame and holds bytes at a cut. | It needs no privileges. It is kinder than a real cut: the handshake succeeds and TCP never backs off. |
| Scenarios side by side | A process each. | Clients in one process share their suspicions of nodes, and descriptors run out. |

Sums are checked by bounds, so a lost merge that an equal doubled one makes up for would pass. Workers' histograms
differ, which rules that out for them; the overload scenarios reuse one vector.

## What it found

No wrong answer, in any scenario. All three faults were in how a node deals with scarcity, which the simulator hardly models.

1. **A nearly full disk stopped all three replicas at once** (`small-disk`). The reserve allowed for rewriting the largest
   snapshot, but data that was on disk only as log had no snapshot yet. Low space began the snapshots that would free
   the log, and they did not fit. The reserve now counts all unsaved state. On a 600 MiB disk growth is refused at
   172 MiB. Reading the code showed a second way there: a full node let its log grow to half its snapshots' size, which
   can exceed the reserve. That is capped too, though no scenario is large enough to reach it.
2. **Thirty clients that never read killed two nodes of three** (`deaf-clients`), with OutOfMemoryError. Calls were bounded
   in bytes everywhere and results only at the socket, and a 40-byte read can ask for 16 MiB.
   - First try: throw away a result that finds no room, at the primary or the relay, and ask again later. That is safe,
     since the call is a read or has a record. Nodes stayed up, but 7,162 calls of other clients missed a 90 s deadline.
   - What worked: also ask again for only 4 MiB per client at a time, and only when it has room; and keep a reserve in
     the relay for clients with few calls under way. No call failed. Other clients still waited up to 4-6 s.
3. **Large calls starved** (`largest-calls`). A relay took a call larger than its budget only when it held no other, which
   beside small calls is rare. It may now overshoot by one call. 48 merges and reads of 16 MiB took 42 s in both runs
   before, and 10 s and 29 s in the two after.

All times here are from a 32-core machine whose load average was 50-240 from other work, so they say little about speed.

## Where the suite itself was wrong

- `workers` hung. A run that was overtaken stopped, as the manual allows, and its overtaker was then killed. A platform
  would have run the worker again; the suite's runs now resume.
- `triple-load` passed without overloading anything: the clients were the bottleneck. The nodes now share one core, and
  the report gives the rates offered and served (8,840 and 1,669 a second in one run).
- `full-disk` took `FULL` for a failure. While any replica is full, growth is rightly refused.
- `damaged-disk` failed once, in the first run, while starting a node took up to 8 s. The report was lost to a bug in
  the runner, so the check that failed is unknown. The script had run to its end, and the cluster was healthy. It has not
  failed again. Reports are now kept with the logs.
