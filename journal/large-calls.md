# Large calls

## The problem

Timing every method at every size (`bench/wide`) showed no method out of line, and no cost that grows with a map's size. The
gap was in bytes: writing 16 MiB took 150 to 300 ms, where the disk alone takes 25. A profile had no one culprit. The value is
copied more than a dozen times on its way from the caller to three replicas, at 3 to 8 ms a copy.

## What was tried

Old and new alternately, twice each. The medians are of 7 writes to each of three groups, and of 6 reads. The new side also had
other changes to the call path, and the host's speed varies, so a difference under a third means little.

| Change | Before, ms | After, ms | Outcome |
|---|---|---|---|
| A vector that is already at its narrowest is stored with one copy, not unpacked, packed and copied. A buffer that grows for a large value leaves room for the fields behind it, which had doubled it again. | 96-206 | 67-134 | Kept (8d00a0d). Two later pairs gave 113-241 and 109-299. What is certain is three fewer copies on each replica. |
| The client sizes its table for `all` of a million keys at once. Resizing was a quarter of its work. | 208, 255 | 190, 173 | Kept |
| The Redis port reads a long word in pieces. One run's `SET` of 16 MB had taken 907 ms, and Netty's growing buffer was the suspect. | 233, 214 | 232, 249 | A wrong guess, and removed (81832d8). The 907 was not explained. |

## What is left

The other copies are each a twentieth of the whole: into the relay's pending call, its batch, the entry, each backup's message
and the log's frame. Removing them means passing lists of buffers through layers that small calls want to be flat arrays, and a
training round's calls are 4 to 64 KiB.

## A cold node

The first 16 MiB write to fresh nodes could take over a second and cause an election. We suspected cold code. But the next three
writes were as slow, and a profile of all four gave 57% of the nodes' time to the kernel's zeroing of new pages, and 74% of the
node thread's. A write allocates about 190 MB on each node, in 15 places, none above an eighth. G1 first collected at 976 MB, so
until then every copy lands in untouched memory. On this virtual machine, which returns free pages to its host, touching 16 MiB
took 39-62 ms in huge pages and 10 ms in small ones. A turn that makes several copies then outlasts the backups' patience.

Three fresh local nodes for each run, and one Python caller:

| JVM flags | Three cores each: first four writes, ms | One core each: first write, ms | Runs with elections, on one core |
|---|---|---|---|
| Default | 209-2,284 (9 runs) | 2,321-4,114 | 3 of 4 |
| `-Xms256m`, to collect sooner | | 1,060-2,073 | 2 of 4 |
| `-XX:-UseTransparentHugePages` | 233-1,460 (3 runs) | 577-761 | 0 of 4 |
| `-Xms1g -XX:+AlwaysPreTouch` | 161-368 (3 runs) | 531-679 | 0 of 4 |

With three cores each there was no election. Nothing was changed, since each cure has a price. Huge pages
[shorten the round](call-path.md). Touching 1 GB made the start on one core take 9.5 and 11.4 s against 3.7 and 6.9, which every restart
would pay, and holds that memory from then on. Next: touch the heap from a background thread, or make fewer copies.

## A transaction's replies

A Redis transaction's replies can outgrow a result after its changes have been made. It used to answer `FAILED`, with a text
that said that it ran; a client that retries on errors would have run it twice. Stopping at the limit would break atomicity, and
objects cannot be rolled back. So every change is made, `EXEC` returns its usual array, and only the replies that do not fit are
errors.

## Values of 50 MB

| Option | Why not, or why |
|---|---|
| Clients cut a value into calls, and publish it with a last one | Each client would need staging, versioned reads, and positions for the pieces of a named worker or a task. Staged pieces and old versions must expire. Not built. |
| **One call, with a limit of 64 MiB** | Chosen. Atomicity, reruns, tasks, merges and allreduce hold as they are, and the clients change by a constant. |

With only the limit raised, small calls waited 0.1 to 0.5 s beside each write on a loaded machine, since one entry held the node thread's copies,
the links and the shared log. So a primary now logs a long call in pieces of 1 MiB, four at a time, and each replica joins them
[off the node thread](slow-entries.md). A snapshot that falls between pieces holds them in its header; putting it off until a gap could starve it.
Stored values are saved in pieces too.

The cost is heap, and 512 MiB is too small for 50 MB. Such a node reads the start of the frame, drops the rest and answers `FULL`. The old rule of
eleven times the call, checked by the home node alone, was not enough: nine such calls at once killed a node of 600 MiB, and one of 256 MiB among
larger ones. Pieces now count against a node's room, and a primary logs a call of over 16 MiB only if every replica offers four times its size. Putting
the call off for ever left callers with no answer, so after 3 s the primary logs its first bytes with no room, which records an ordinary refusal. A call or result of 2 MiB or more is copied for its link by the bulk thread, so the node thread is left with one
copy, to put a result together.
