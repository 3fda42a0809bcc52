# Where the time of the main job goes

## The question

Every figure of the main job at full size came from a Java load generator, and was one number for a whole round. With 48 nodes and 6,000 real Python
workers, in which phase does a round's time go, are the machines busy or waiting, and why are the last workers last? One machine cannot say, since
its nodes and workers would share 32 cores and have no network. The smallest cluster that can is the brief's own: 48 nodes of 4 cores, and
24 machines of 8 cores for the workers.

## The method

Release 0.6.0 ran with heaps of 3 GiB in three zones, on virtual machines whose network is a tunnel with a round trip of 2 ms.
`python/bench/timeline.py` ran 250 worker processes on each of the 24 machines. Each worker had a name and a connection, made its calls one after
another, saved a checkpoint every 20 rounds, and checked every total. None was wrong. Each machine's counters were sampled every 20 ms, on one
calibrated clock. `timeline_report.py` printed the figures. The floor and the Java generator ran on the same machines, in turn with the Python workers.

The hosts were busy: they withheld 11 to 16% of all time, and half of one machine's. A real fleet would also give each worker a core, where these
had one for 31. Both make the figures worse than a quiet fleet's.

## The table

The column for 4 KiB is the first of three runs, whose median round was the middle one: 317, 338 and 305 ms. The column for 64 KiB is one run.
Times within a round count from the last barrier's first release, and are medians over the rounds.

| | Two merges of 4 KiB | Two of 64 KiB |
|---|---|---|
| **The whole run** | 33.4 s for 90 rounds | 28.2 s for 40 rounds |
| Its limit, as rounds times the floor | 8.9 s | 9.8 s |
| **A round:** median; worst | 317; 590 ms | 631; 1,155 ms |
| The floor, measured | 99 ms (67, 99 and 149) | 244 ms |
| The least by counting | 28 ms of trips; 75 ms of these workers' CPU | 180 ms of bytes; 103 ms of these workers' CPU |
| **Half, 90% and all had** connected | 0.46, 0.90, 2.25 s | 0.50, 1.32, 2.43 s |
| claimed | 76, 122, 278 ms | 131, 189, 371 ms |
| merged | 112, 171, 305 ms | 279, 456, 596 ms |
| left the barrier | 332, 347, 437 ms | 644, 660, 686 ms |
| read the total, which runs into the next round | 371, 405, 568 ms | 706, 745, 873 ms |
| The long tail, from 90% merged to all | 134 ms, or 42% of the round | 140 ms, or 22% |
| **One call,** typical and slowest 1%: claim | 27; 93 ms | 46; 126 ms |
| both merges | 33; 106 ms | 134; 589 ms |
| read | 34; 179 ms | 63; 210 ms |
| From the last merge to the first release | 10 ms | 14 ms |
| **Nodes, up to 90% merged:** computing (user) | 13% | 11% |
| sending and syncing (kernel) | 27% | 25% |
| idle with a disk write pending | 4% | 3% |
| idle; withheld by the host | 45%; 12% | 50%; 11% |
| disk busy; bytes sent by one | 32%; 14 MB/s | 25%; 50 MB/s |
| **Workers' machines, likewise:** computing; kernel | 31%; 14% | 14%; 13% |
| idle; withheld by the host | 44%; 11% | 60%; 13% |
| **A worker's mean round:** computing | 2.5 ms | 3.3 ms |
| waiting for a core | 19 ms | 19 ms |
| waiting for the claim, the merges and the read | 26, 34 and 37 ms | 44, 169 and 65 ms |
| waiting at the barrier | 216 ms | 349 ms |
| **Why the last were last** | A slower machine. One of 24 had the last worker in 58 of 80 rounds, and its host withheld 49% of its time, against a median of 4%. | The merges. The last worker had claimed by 217 ms, and then waited 400 ms for them. No machine was last in over 8 of 35 rounds. |

The floor is a server with no replicas, disks or identities, and a Java load. It makes one trip and no claim, so no safe design reaches it. The 28 ms are
four calls, each with three trips of 2 ms and a sync of 1 ms. The 180 ms are one machine's 33 MB of merges at 184 MB/s, the [slowest link](fleets.md) of an
earlier set of such machines. The workers' CPU is 6,000 times a worker's, over 192 cores. The tunnel's own work is inside the machines' shares.

The Java generator, whose calls travel as chains with the claim apart, took 215, 281 and 231 ms at 4 KiB, with a p99 of 556, 1,056 and 404. That is
2.3 times the floor's median.

## What it says

- **No machine is busy.** The busiest node used 54% of its cores, and nodes spend twice as long in the kernel as in user code. So giving each less to
  compute will not help. Fewer trips and packets will.
- **Small rounds are a tail.** The barrier itself costs 10 ms. The last worker left the last barrier at 45 ms, and then needed 133 ms for its read, 84 for
  its claim and 43 for its merges. Every trip of a worker on a slow machine is paid by all 6,000. A barrier cannot move that work, but tasks can.
- **The round after a checkpoint is the slow one.** The twelve such rounds took 360 to 588 ms, and 491 on average, against medians of 305 to 338. Seven of
  the thirteen slow rounds were of that kind, though they are one round in twenty.
- **Lost packets were not shown to be the cause of the other slow rounds.** Nodes sent 83 to 175 segments again in a slow round and 47 to 79 in a usual one,
  which is about in proportion to their lengths. Of 3,969 pauses for garbage collection, the median was 6 ms, the p99 38 and the longest 167.
- **Rounds of 64 KiB wait for their merges,** whose slowest 1% take 4.4 times the median while links carry about a third of what the slowest could.
- **Nodes stood aside 20 times in under five minutes,** with no fault but the hosts' own. Whether that helped or harmed is not known.

## What is not here

This is the brief's job, and not `muster.sklearn`'s `fit`. That engine stops scaling long before this size, since its driver submits a call for each
worker in each pass. Its table belongs with its replacement. The run took 44 core-hours.
