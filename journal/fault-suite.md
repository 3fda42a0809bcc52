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
  the runner, so the check that failed is unknown. The script had run to its end, and the cluster was healthy. Reports are
  now kept with the logs, and the likely cause is below.

## The lost failure of `damaged-disk`

The script keeps the cluster from serving, on purpose, while it starts two nodes, runs `status` and starts the third.
The load's calls have 90 s. On a starved machine the script's own outage and the backlog after it take longer than that.

| Cores for the nodes and the recorder | Runs | Worst wait | Result |
|---|---|---|---|
| 16, shared | 7 | 9-12 s | passed |
| 1, where a node takes about 8 s to start, as in the lost run | 4 | 58-91 s | passed |
| 1, with three busy loops | 1 | 133 s | only "no call fails" failed, by deadline; the outages were 80 and 78 s |

That last run ended as the lost one did, healthy and with its script complete, and had no wrong answer. It is a likely
cause and not a proven one: `status` could then also time out in a cold JVM, which would have looked the same. The
deadline stays. `damaged-files` now aims at nine kinds of place, and passed twice.

## A second look at corrected tests

| Change | As strict as before? | Mended |
|---|---|---|
| `workers`: an overtaken run resumes | No. A wrong `SUPERSEDED` used to hang the job, and was now retried. | The run must resume from a checkpoint beyond the round it was in. |
| `full-disk` accepts `FULL` | No. It accepted it for reads and deletes too, and at any time. | Not for those, nor before the disk fills or after it has room. |
| `triple-load` on one core | A harder load, but for 6 s in place of 10, and it could still pass with no overload. | 10 s, and some call must have gone unserved. |
| Short form: quick compiler | Yes. No check changed. | |
| Short form: only the rebooted old disk | No. The mark's path was left to the full suite. | Both run again. |
| Seeds 1408 and 14069: a late thaw | Yes. The worker still runs after the drop, and is judged. | |
| Seed 127577: a founding is finished | Yes. A node that has once run is never founded again. | |
| Host-name tests with their own TLS context | No. Nothing showed that credentials refuse a trusted certificate with another name. | Tested in Java and Python. |
| Own types' memory limit of 64 MiB | Yes, the test is unchanged. But one array could now pass the limit unseen. | It is checked as the call ends. |

The mend to `full-disk` at first also forbade `FULL` for `poll` and `remove`, and failed: on an absent object they create
it, which is growth. Nobody but their author has checked these mends.

## The newer features

| Promise | Already tested | Added |
|---|---|---|
| Own types: exactly once, and lasting waits | One failover and restart | `own-type`; a blocking type in 30% of the simulator's seeds |
| A backup is one instant; an interrupted restore can be rerun | Without node faults | `backup`, `restore`; abandoned pauses in 15% of seeds |
| The Redis port's limits | Protocol errors | `redis-limits` |
| No Redis command without a token | One wrong `AUTH` | `HELLO`, transactions, `MUSTER.CALL`, and a worker's token on an operator's call |
| A named worker may be killed, frozen or run twice | Threads; Python processes killed | `worker-processes` |

None found a wrong answer, nor did 10,800 seeds. `redis-limits` found lost replies. Netty 4.2.21 takes a socket that waits for
nothing out of epoll, and fails when it waits again. So a client that had closed its sending half lost the replies to a
1 MB pipeline in 16 tries of 20, and large replies ended at 4 MB. No longer asking to read cured only the first, so
`SteadyEpoll` keeps such sockets in the set. The scenario's own pattern for an oversized transaction was wrong, and now
demands the error that says it ran.

Still untested under faults: frozen Python workers, renewing certificates, and the time left of a TTL after a restore.

## Waits in partitions

Worst waits in five runs on 16 shared cores, of which the first came before the change below:

| Cut | ms |
|---|---|
| The primary from everyone | 555-668 |
| It hears its peers but cannot reach them | 516-1,014 |
| It reaches its peers but cannot hear them | 1,517-1,562 |
| Between two nodes, one way or both (four runs) | 583-692 |

A deaf primary gave up after 1 s, and its backups, which had heard it until then, waited 500 ms more. It now tells one
of them to stand as it gives up. The new primary comes after 1.0 s on real nodes, and in the simulator the worst wait
fell from 1,477 to 995 ms. On real nodes the worst wait did not fall. The simulator shows a likely reason: healthy relays
that get no answer tell their clients to move on, and some move to the deaf node and wait again. Having that node send
its clients away as it gives up gained nothing, and was dropped. So this case still misses 1 s.

## The check after the last fixes

The whole suite ran twice, by someone who wrote none of it, because a fix to backups landed during the first run. The
32-core machine had a load average of 95-150 at the times it was read, so the waits say little about speed.

| Commit | Seed | Passed | Failed | Skipped | Calls recorded | Wrong answers |
|---|---|---|---|---|---|---|
| 818bd7e | 994227831 | 35 | 0 | 0 | 11,662,643 | 0 |
| 4d5c523 | 13749450 | 34 | 1, `triple-load` | 0 | 11,032,550 | 0 |

`triple-load` stopped after 11 s, when a client failed to connect. Its callers have a deadline of 1 s, which also covers
connecting, and five sixths of them connect while the others already load three nodes on one core. So the script demands
a bound on time that is not promised. No node died, and the sums of its 17,851 calls were right. Why that handshake was
slow was not measured. The scenario was not run again for a pass.

Its set-up was then replaced: the impatient callers connect before the load, and 200 more clients must connect while all of
it lasts. A checker who had not written that found it as strict on every promise, dropping only the one-second bound, and
ran it once with the failed seed: it passed, at 6,071 calls a second offered against a capacity of 1,618.

| Worst wait in ms | First run | Second run |
|---|---|---|
| `kill`; `pause` | 411; 978 | 1,392; 938 |
| `hot-counter`: kills; silence | 614; 1,031 | 454; 850 |
| `partitions` | 1,556 | 4,571 |
| `rolling-restart` | 489 | 255 |
| Growing and shrinking: without kills; with | 1,684; 1,602 | 1,639; 2,992 |
| Overload | 6,512 | 4,890 |
| Harmed disks, where the script itself stops service | 21,123 | 20,701 |

P1 to P5 are each judged from the record, and so is "did not happen": such a call is left out, so its effect would show
as a skip or an excess. These are not:

- That P1's copies are on disks. SIGKILL spares the page cache, so only the simulator checks syncs.
- That a Redis command runs once through a failover (`RedisPortIT`) and needs a token (`SecurityIT`), and that the model
  is identical (`ForestIT`). No scenario uses TLS or the Python client.
- That `hot-counter` reaches 40,000 calls a second. Its one pacing thread could fall behind, and the rate was not reported.
  With 406,492 calls in the first run it fell short. It now has four, a change that another checker found as strict. With
  seed 771943 it passed and reported 35,920 a second, by a count that leaves out unfinished calls; both growth scenarios passed too.

| Late change to a test | Verdict |
|---|---|
| `workers` (3aa7c35) | Strict: a `SUPERSEDED` that no checkpoint covers fails the run. |
| `full-disk` (3aa7c35, 4ac3f2a) | Matches the promise. It also excuses `FULL` for `poll` and `remove` on objects that exist, which the code serves; a unit test covers that branch, with a counter. |
| `triple-load` (3aa7c35) | Stricter, though one unserved call counts as overload. Its set-up has the flaw above. |
| Oversized Redis transaction (3aa7c35) | Strict: the text and the effect are both checked. But the reply's status, `FAILED`, elsewhere means that nothing happened. |
| TLS names and Redis tokens (3adfb9c) | Stricter. Each refusal stands beside a success. |
| Quick compiler (de5dacf) | No check changed, and tests that need a small heap still set their own. |
| Fixed property seeds (84d9533) | The same tries and assertions, but builds no longer explore new cases. |
| Placement (ee2d26e) | Tighter than the 16 peers before it. For three like zones, 13 is still looser than the first bound of 10. |

## After chains, folds and the backups' thread

Someone who wrote none of these compared the promises with the suite again, and found three gaps.

| Gap | Added |
|---|---|
| No scenario that breaks nodes aimed at folds: workers' histograms pack to 128 bytes, and folds begin at 512. | `folds-and-chains`, also in the short suite (18 s on two cores) |
| No chain broke while nodes failed, and no process was killed or frozen in one. | That, and `chained-processes` |
| "Digests never differ" said nothing in most scenarios: they are first compared 30-90 s after an election. | `backups-agree`, which waits and demands comparisons |

Nodes do not count folds, so a report cannot show that any happened. Bugs planted in a copy of the product do, with one run each:

| Planted | Caught by |
|---|---|
| A fold ignores its members' records | Two nodes exited |
| A refused fold tells all its members `OVERFLOW` | Exactly those that fit succeed |
| A chain goes on after `FAILED` | No call follows a failure; the search |
| The rest of a partly written reply starts at the wrong offset | A wrong total |
| The backups' thread skips one run in 500 | Digests, and four rules of the record |

The whole suite then ran once, on 2e939c1 with seed 908473544: **38 passed, none failed or was skipped, and 16,095,238 calls
were recorded, with no wrong answer.** It took six minutes on 30 cores beside other work, and the load average ended at 257.

| Scenarios | Worst wait in ms |
|---|---|
| `kill`; `pause`; `rolling-restart` | 1,077; 1,938; 919 |
| `hot-counter`, at 37,300 calls a second: kills; silence | 955; 1,358 |
| `partitions`; `folds-and-chains` | 1,467; 745 |
| Growing and shrinking: without kills; with | 1,139; 1,412 |
| Overload | 7,619 |
| Harmed disks, where the script itself stops service | 24,977 |

`bench/disrupt` ran once for each event with 6,000 workers, on the same commit and busy machine. `mix` had 3 million objects,
`--record` and `--parked 6000`, and sent all of its 300,000 calls a second. No call failed and no answer was wrong.

| Event | `round`: seed, rounds, worst wait | `mix`: seed, calls recorded, worst wait |
|---|---|---|
| `kill` | 1265491853, 61, 337 ms | 1320943997, 12,644,964, 818 ms |
| `silence` | 974079840, 70, 676 ms | 1311266966, 13,521,833, 1,293 ms |
| `roll` | 881178954, 768, 465 ms | 2009630035, 33,331,622, 450 ms |

| Change to a test since f4dcaae | Verdict |
|---|---|
| Chaining teams in the usual load and in `workers` | Stricter. The earlier teams and their mistreatment are unchanged. |
| `hot-counter`'s rate | A reported figure; no check changed. |
| Oversized Redis transaction | Stricter: each reply is checked, and the effect still is. |
| A newcomer's lost mark (`MovingStoriesTest`) | The old test demanded the unsafe behaviour. Its successor and two in `ReplicaTest` are as strict. |
| `TOO_LARGE` on a retry | Follows the new rule, which holds: a relay refuses by size alone. The opposite case is tested for named clients only. |
| Silence of 450 ms; a dead junction in 600 ms; `ImagesTest` eight times as large; one more kind of message | Tighter, or grown with the product. |
| The simulator's map model knows overflow and wrong lengths | Stricter: such an error must be the right one. |
| New draws in the simulator | No check is looser. Seeds that once failed now tell other stories, as after any change. |
| `RepliesTest`: two bursts in place of four | Less load, but the race that they met by chance now has a test that forces it. |
| The test of threads' niceness | Removed with the feature. |
| Compiler flags, class archives, two classes at once | No check changed. Races between threads are left to the full suite, whose nodes use the optimizing compiler. |

Nobody but their author has read the three new scenarios. What the suite still leaves to other tests is listed in
[the promises](../testing/README.md#the-checks).

## A soak whose load ended first

A soak of tasks with `--period 12` failed "every refill finishes under load". Run again with 2,000 workers on four busy cores, restarts and
refills took 10 to 18 s, where a period leaves 8. So the kills fell behind, and the load, which had a fixed length, ended in the eighth
period of ten. No refill was stuck. The load now runs until the soak ends it, and short soaks are no longer excused from that check.

`bench tasks` had a fault of the same kind. Its parts learn the last round from a counter, and only a barrier had made them wait for the news.
With that write delayed by 50 ms, a correct store failed. The last round is now named three rounds ahead, which no part can have begun.
