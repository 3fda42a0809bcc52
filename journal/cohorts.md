# Cohorts: what a round should cost a group

This follows [combining](combining.md). All figures are from three nodes of 4 cores and 6,000 workers, with the claim in a trip of
its own, unless they say otherwise.

## The problem

A round of 4 KiB took 58 to 63 ms against 19 for the unreplicated server, and one of 32 KiB 157 against 48. Every replica logged and
applied 30,000 headers. Totals ended by time, so slow rounds logged seven times the totals that they needed.

## How we measured

Equal runs on the quiet machine differed by a quarter, which hides every gain below. So each option was switched on and off
within one run, every half second or second, on all the nodes at once, and rounds were sorted by the option that they ran under. Marks
on the monotonic clock gave each round's timeline. 

## The roofline

The first row is measured, and the others are estimated from profiles and timelines.

| For one round, in ms | 4 KiB of longs | 4 KiB of doubles | 32 KiB of doubles |
|---|---|---|---|
| The unreplicated server, on 12 cores | 19 | 23 | 48 |
| Chains, fingerprints and additions, on 12 cores | 5 | 6 | 16 |
| Release, read and first replies | 2 | 2 | 3 |
| The last totals: added up, sent, logged and applied, at the 1 GB/s that we saw | 1 | 5 | 38 |
| The last arrivals | 2 | 2 | 2 |
| **Sum, if groups cost nothing** | **29** | **38** | **107** |
| Target | 30 | 35 | 127 |

So the two small targets need groups, logs and links to be free, and the large one leaves them 20 ms.

## What was built

**Like calls share their operation.** In a run of calls, one that has the operation of the call before is only a header and a tag:
about 34 bytes, where it was 70. It is an encoding, so groups still find repeats by worker and call, and limits and withdrawals stay each worker's
own. None of the counter-examples to cohorts applies, since no record belongs to a cohort.

**Counts end a total.** The workers that one node released together are a cohort. A total stays open until all of them are back, but only
if its callers have said that they will wait anyway: the call is an arrival, or has one behind it in its chain. So a merge that
somebody waits for is never held, and the timed window remains only for such merges. The fallback is a lull of a sixteenth of a round, halved at each miss.
A round has 765 totals, where 735 is the least. If the workers come slowly, the totals go ahead when a thirty-second are still away.

**A primary has no timer.** It adds totals up while its log is busy. For totals of 16 KiB or more it also counts the workers that the
nodes speak for, and waits until those are the barrier's parties.

**A named client's records are a hash table,** where they were sorted pages with a search and an insertion for each call.

| Change, by itself | Without | With |
|---|---|---|
| Holding by count, 4 KiB of longs | 59.3 ms, 2,043 totals, 316 entries | 56.9 ms, 768 totals, 185 entries |
| The primary's count, 32 KiB (three runs) | 253, 167, 169 ms; 640-740 entries | 220, 148, 149 ms; 390-410 entries |
| The same at 4 KiB of doubles | 71.7 ms | 70.7 ms, so small totals do not wait |
| Hashing before the loads in `Prefetcher`, in a harness with cold caches | 36 ms of a replica's CPU a round | 27, under another load |
| Fetching sixteen replies' calls together | 66.6 ms | 64.8 ms |

## Members' numbers: built, and removed

The plan was one bit for each worker. Before building it we measured the most that it could give: in every other twenty rounds the groups
skipped identity altogether, with no client, no check and no record.

| | With identity | With none |
|---|---|---|
| 4 KiB of longs, three relays | 62.3 ms | 58.3 |
| The same, four relays | 54.8 | 46.0 |
| 32 KiB of doubles, on a busy host | 239 | 256 |

That is 4 to 9 ms, and reaches no target. We built it all the same (commit 5216aba). Each replica numbered its workers, and kept the
records of a call that many made at one position in a dense array by number, with a Bloom filter for each worker's other records.
Images did not show it, so replicas could choose for themselves, and a restored replica was the test's oracle.

| | Records by client | By call |
|---|---|---|
| 4 KiB of longs, three relays; four | 54.1; 54.0 ms | 53.7; 51.9 |
| The harness: a claim, an arrival, a read, in ns (different minutes) | 472, 726, 510 | 441, 699, 525 |

It helps only the three like calls, adds a miss to each merge, and needs the workers' floors to be equal, which fails once they make
different numbers of changes. That did not pay for a second store and a second way to decide that a call is new. What remains of a call's
cost is spread over parsing, hashing, dispatch and recording, so the rest of the 4 to 9 ms needs a group that never looks at a member:
numbers that are given out for the whole fleet, and one waiter for a cohort.

## What gave nothing

Each by itself, against 56.9 ms at 4 KiB of longs.

| Option | ms |
|---|---|
| No nap for a busy relay | 59.3 |
| Totals sent ahead when a fifth are away, in a burst | 56.5 |
| A relay holds claims back while it has replies to write | 57.5 |
| Replies strictly in order | 58.9 |
| 256 writes a turn, for 64 | 59.0 |
| Relays niced, and backups and the compiler at idle priority (other runs) | 74-80 against 66 |
| Four relays on four cores (other runs) | 54-58 against 57-59, but `mix`'s p99 23 against 12 |
| Less inlining (other runs) | the compiler's share halves, and the round does not move |

Our wrong guess was that the serial steps set the pace. The cores do: between the first reply and the last merge, the twelve are nine tenths busy.

## Where a round goes now

**4 KiB of longs, 55 ms.** Replies begin at 2 ms, and the nodes have their last merges at 37 to 45. The relays take 308 ms of CPU, of which
the kernel has two thirds; the node threads 66, the logs 33 and the backups 33. The node that leads the counter finishes last. The last totals and
arrivals take 9 ms, mostly in recording members.

**32 KiB, 138 ms.** The last merges come at about 100, and the last totals take 37 to 42 more. We first blamed the disk, since each log
gets 13 MB. That was wrong: with the logs on tmpfs the round took 154 ms against 158. The tail is the processor's, spread over the node,
bulk, log and backup threads, and a whole round costs about 1,050 ms of CPU, which is 87 on twelve cores. The relays have half of it.

| Of a relay's time at 32 KiB | Per cent |
|---|---|
| Reading sockets | 20 |
| Writing the claims' replies, which wakes the clients; the totals | 14; 11 |
| Exact additions | 13 |
| `epoll` | 5 |
| Fingerprints | 3 |
| Writing totals; the scan of pending calls; pings | 2 each |

Nothing else has over 2%. Snapshots take 14% of the node thread, and the compiler still had 7% of all samples after 16 s, on a busy machine.

**256 KiB, 1,390 ms.** Rounds are so long that idle workers' pings take 15 to 22% of a relay, and snapshots 30% of the node thread.

## A second pass

Single runs on the quiet machine, or both sides within one run, so differences under 3 ms mean little.

| Change, by itself unless it says otherwise | Without | With | Kept |
|---|---|---|---|
| Two CRCs for XXH3 in large calls' fingerprints (20 GB/s for 6), together with leaving large entries' copying to the bulk threads, 32 KiB | 158 | 138 | Yes |
| All the replies that share a result in one turn, 4 KiB of doubles | 65.0 | 61.8 | Yes |
| Finished totals proposed past the limit on entries in flight, 32 KiB | 138 | 144 | No |
| Totals sent in a lull, 32 KiB | 138 | 148 | No |
| Each relay pinned to a core, 4 KiB of longs | 54 | 59 | No |
| A core for the node and log threads alone, 4 KiB of longs | 54 | 62 | No |
| Backups, snapshots and compiler under `SCHED_IDLE` | | 2-6 less | No: a busy node would starve threads that it then has to wait for |
| Three times the window for totals, 256 KiB | 1,431 | 1,353 | No: it triples the memory that a node must keep free |

The new fingerprint at first broke reruns across an upgrade, as stored records hold the old one; `ReleasedDataIT` caught it. A call that differs
from its record is now also tried with the old hash. A total's member has no arguments to hash, so it is first sent again alone.

## What was not deleted

| Candidate | Why it stays |
|---|---|
| `CombiningBackoff` | Groups still find repeats by worker, so a rerun worker would spoil a total at each of its calls. |
| `CallRate` | It chooses junctions for small calls on many machines, which no cohort covers. |
| The result cache | It carries a shared result over each link once, also to readers that are in no cohort. |
| The scan of pending calls | It now adapts to their number and costs 2% of a relay; it is what resends a lost call. |

## Next

1. Number a fleet's workers in the directory, so that a cohort travels as a bitmap. It would matter most on many machines, where the like calls stay serial.
2. Log arrivals early, as conditional on their cohort's totals, which takes 6,000 records out of the serial tail of a small round.
3. Send exact totals in 10 bytes an element, not 12, and add them up at the primary on its idle relays.
4. Send a large shared result with `sendfile`, which spares a copy for each of 6,000 readers.
