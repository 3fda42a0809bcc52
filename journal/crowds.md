# Crowds: one run, waiter, record and answer for a list

This follows [lists](lists.md). A member cost a group 0.7 µs on every replica, and the aim was a few ns. **Applying a round now takes about
half the CPU, and an opening no longer does work for each worker. The round still takes 65 ms, against an aim of 34.**

Figures are ms of CPU for a round of 6,000 workers and 4 KiB, on three nodes together. Each is one profile, and the hosts' loads differed.

| | Before, on a busy host | Claims still alone: busy host; shared machine | Now, on the shared machine |
|---|---|---|---|
| Arrivals, reads and claims, with reading their lists | 64 | 35; 27 | 14 |
| Of that, the opening | 4.6 | under 1; 0.7 | under 0.8 |
| Totals' members | 37 | 26; 22 | 22 |
| The sums, which did not change | 18 | 15; 12 | 12 |
| All applying | 131 | 84; 69 | 55 |

The sums show that a third of the difference between the outer columns is the machine. In the simulator, 1,080 arrivals, claims and reads
get 15 answers, and a worker costs 66 bytes of log, for 77.

## What was tried, in order

| Step | µs for a read; for a merge, on a lone state on the shared machine |
|---|---|
| Before | 0.42; 0.64 |
| One run of the method, one waiter and one answer, with each client's own record. Unnamed clients stay so. | 0.34; 0.64 |
| Names that share a header, dense rows, and one record that each member leaves as its floor rises | 0.24; 0.74 |
| A keeper for each record, and totals' members in joint records too | 0.24; 0.86 |
| Calls that overtake each other stay joint | 0.21; 0.47 |

Whether a record is joint cannot be seen, so snapshots, digests and old logs did not change. A test can also compare every list with its calls made one by one.

A roster that is logged once was not built. It would spare the look-up of names, about 9 of the 55, but every group and home would have to agree on
it through splits and restarts. An arrival that is logged beside its totals still needs a word that they were applied, so it would save
only 2 hops of 14.

## Wrong guesses

- That the checks were most of the cost. A line of the cache costs 30 to 50 ns here even when misses overlap, and following a chain cost 190 ns a link.
- That a worker's calls reach a group in order. Its two merges often do not.
- That snapshots are rare. One is nearly always open, and at first it gave every worker its own records.
- That a round's claim is an `add`. It is a `claim`, with no limit, and it took two profiles to notice both.

## Two bugs that were landed

- A parked crowd of one was not dispersed at a split, so its release changed a client of the wrong group, and replicas differed. Two random seeds found it.
- A few workers that saved no checkpoint kept every joint record, so the others stayed over their quota. The first refusal for want of room now separates them all.

## Planted bugs

`CrowdTest` caught 20 of 22 at once, one of them by hanging. They ignored a turn, a joint or own record, a client that comes twice, a dangling link,
a snapshot, an overflow or the room for a result. Four were also planted under `RoundStoriesTest`.

| Bug | Caught by |
|---|---|
| Rows ignore turns; a repeat ignores joint records; a dispersed crowd loses its limits | Both |
| A release skips members that have their own records | Only `CrowdTest` |
| An open snapshot sees a later opening | Nothing at first, and now its own story |
| Sparse records are never swept | Nothing at first. Its story's straggler was in too small a crowd, and now catches it. |

## Small calls

`mix` at 300,000 calls a second had a p99 of 19 and 31 ms in two runs, so **its aim of 10 is missed.** The nodes use ten of their twelve cores, and relays take
six, mostly in the kernel. Primaries' snapshots are a tenth of the node threads, and are still encoded there.

| Change | Gain |
|---|---|
| The node thread puts off asking what a snapshot keeps while a follower's thread has it | Its 36 ms a second of that thread's work fell below 14. |
| A snapshot fetches 64 items at a time | 480 ms of CPU a second to 375 |
| Short slices for the node and log threads; lower priority for relays or followers; both | None. They took turns each second, and each second's worst wait stayed alike. One run by itself had suggested a gain. |

`hot` on 16 connections gave 1.57 and 1.43 million a second, against 1.62 and 1.34 before. On the shared machine it gave 1.08 and 1.05 against 1.20
and 1.22, with the same CPU for a call. Both comparisons include the same hour's changes to relays. `spread` and `churn` stayed within their noise.
