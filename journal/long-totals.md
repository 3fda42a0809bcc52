# A level with one long total

A forest's team spends its rounds on levels in which every task merges one long vector, and every member reads the total. The target for 32 workers and 2 MiB
was 40 ms. **It is missed:** Python workers take 42 ms and Java workers 70. Rounds of 6,000 workers with 256 KiB [miss theirs too](#6000-workers-of-256-kib).

`bench/Level.java` merges int32 values that do not pack. `python/bench/rounds.py level` merges int64 counts, which pack to an eighth, and their total to a quarter.
Both remove an old total in each level, as the forest does. Three nodes had four cores each, and the workers 16 others. Each run had 15 to 52 timed levels on young nodes,
which may be why release 0.6.0 took 78 ms here, where an earlier trace found 61.

| Medians in ms, three alternating runs | 0.6.0 | Now |
|---|---|---|
| Java, 2 MiB | 77.6, 81.4, 76.2 | 69.8, 73.7, 68.5 |
| Python, 2 MiB | 43.8, 47.7, 44.8 | 40.5, 42.2, 41.7 |
| Python, 8 MiB | 99, 102, 105 | 98, 92, 95 |
| 6,000 workers of 256 KiB | 857, 686, 803 | 665, 784, 807 |
| 6,000 workers of 4 KiB | 63, 72, 91 | 69, 100, 89 |
| `hot`, thousands a second | 451, 359, 308 | 452, 292, 494 |

The host withheld much CPU in the last two runs of the last three rows, so those show no difference and could hide one. Their calls read no total with a set's end.
"Now" also has the other changes since 0.6.0, and the reuse of arrays that is described below.

## The copies

These are counted from the code, for a vector of 2 MiB that does not pack. A core of the busy development machine copied 5.5 GB a second outside its cache.

| Where | Passes | At that speed |
|---|---|---|
| Each Java worker | Up: survey, pack, the socket's buffer, the kernel. Down: the kernel, the heap, the frame, unpack. Three fresh arrays are cleared. | 8 ms on 16 cores |
| Its home, for each worker | The kernel, the bound of full-width integers, the addition; down, the kernel and a copy of what the socket would not take | 5 ms on 12 cores |
| The total, one step after another | About 18: encoded at each home, sent, added, encoded, staged, replicated, logged, joined, kept, applied, encoded, sent, listed | 7 ms |

So bytes need about 20 ms, and six commits in a row come on top. A Python worker packs, joins twice, sends, receives into a buffer that it keeps, and unpacks.
For 8 MiB of dense counts, packing took 2.9 ms, the second join 0.1, and unpacking 1.3, where a plain copy took 1.6. With 70% zeros it was 4.0 and 5.1. That client was left alone.

## The profile

Marks in the nodes gave the first and last time of each step, in ms since the last level was done. These are from the first of the runs above.

| Step | Java, 2 MiB | Python, 2 MiB | Python, 8 MiB |
|---|---|---|---|
| The homes have the total | 2-12 | 2-3 | 4-12 |
| They send it | 2-23 | 2-8 | 3-23 |
| Claims arrive | 6-25 | 3-11 | 10-44 |
| Attempts arrive | 17-41 | 9-18 | 22-58 |
| The last is reserved; added | 45; 46 | 22; 26 | 60; 74 |
| The homes' sums are gathered | 54 | 32 | 89 |
| Staged; applied | 63; 67 | 36; 39 | 96; 99 |

No step has over a third. On a busy machine, `perf` gave the node threads 26% of the nodes' CPU, relays 22%, compilers 20%, logs 9%, followers 8% and adders 7%.

## What was tried

| Design | By itself | Kept |
|---|---|---|
| A long total goes with the news that the set is done | Java 0.95, 0.99, 0.79. Python 0.90, 0.94, 0.81, and at 8 MiB 0.97, 0.93, 0.90. | Yes |
| A relay makes a kernel file for its ninth reader, and not its fourth | Java 0.98, 0.99, 0.96. From the first reader to the last, 2 to 4 ms less. | Yes |
| The Java client reuses the arrays of frames over 2 MiB (39cad3a4) | 1.02, 0.99 | No |
| A sum's blocks are added and encoded on several cores | Python at 8 MiB 0.96, 0.88, 0.88, but at 2 MiB 1.25, 1.09, 1.03. Java 1.08, 1.08, 1.12. | No |

A total of 192 KiB or more used to be left to ordinary reads, since those are paced. But each home learned its length only by reading it. It fetched the total,
copied it twice and threw it away, and its workers then read it again. Now it copies it once, and its relays send that at the pace of other bulk. The copy takes room in the
home's window. If there is none to spare, or the total passes 16 MiB, workers read it themselves as before. No message or log entry has changed, so it needs no new version.

A Python worker's CPU for a level rose with that change, from 7 ms to 10 or more at 8 MiB. Its loop, which only the collector frees, kept the total, so each level probably needed fresh pages.
The loop now lets go of it. That was found last, and the figures here are from before it.

Making a kernel file cost about as much as seven sends, and 32 workers give a relay three or four readers. So most files served one reader.

The client's profile was full of clearing fresh memory, which made reusing arrays look like a sure gain. It was a wrong guess.

Several cores would pay from about eight blocks on. The trial used the JVM's common pool, also while entries are applied, and was never run in the simulator.
A lasting version should use the adders' threads.

## What is left

The steps still run one after another. Sending blocks on while later ones are added needs new messages, and could hide at most the 17 to 39 ms between the last reservation and the end.
A claim and a reservation each cost a commit of 3 to 5 ms on full cores. The homes that must pull a total get it up to 10 ms after its primary's own workers, and why was not traced.

## 6,000 workers of 256 KiB

Such a round takes about 650 ms, and the aim is 485. It moves 3.1 GB up and 1.6 GB down. In a traced round of 760 ms, the totals had reached the workers after 270, merges came until 700,
and only the last 60 were left for the log and the barrier. So its steps already overlap, and the nodes' CPU sets the pace.

These shares are from one profile on four busy cores, where a round took 5 s. That inflates the ticks and pings, which are among the rest.

| Pass | Bytes in a round | Share of the nodes' CPU |
|---|---|---|
| The kernel copies a merge into its frame | 3.1 GB | 6% |
| Two CRCs, for its fingerprint | twice that | 5% |
| Its range is found, and it is copied to a page in the cache | twice that | 5% |
| It is added to two layers, which are mostly out of the cache | 6.3 GB read and written | 7% |
| The total goes to the workers, by `sendfile` | no copy | 4% |
| The homes' totals are encoded, sent and added | about 0.3 GB, in six passes | 10%, with the replicas' links |
| The sums are logged on three nodes, and applied there | about 0.1 GB, three times | 10% |

The aim needs a quarter of the CPU to go, and no pass has over 7%. The largest two are the socket's and the exact sum's, which cannot go. One loop for the CRCs, the range and the sum would save
some of 10%, and [one without the CRCs](large-rounds.md#what-gave-nothing) gained nothing on cold keys. So nothing was changed.
