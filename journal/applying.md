# Applying calls: cache misses, pointers and runs

## The problem

Applying was 62% of the node thread on `round` and on `hot` with 16 connections, and 67% on `barrier`. A call of `round`
took 2.1 µs on each replica. It followed about eleven cold cache lines, since each of 12 groups has its own 6,000
clients. A barrier's release took 2.5-4.4 ms, by its profile in storing pointers and in a hash table that shrank
as it emptied.

Two tools gave the figures, both on a 32-core virtual machine whose host is shared. A throwaway harness fed entries to 12
states on one thread, and swept 2 MiB of other memory between turns to keep the caches cold. Clusters were three nodes
of 4 cores, measured for 2-5 s after a short warm-up. Equal runs of either can differ by half, and `hot` in the harness
ran at either about 110 or about 200 ns whatever the build.

## Records without pointers (40d34f2)

- A client is its own list of records, so its newest page is one pointer away instead of three. It knows its highest
  number, so a call in order searches nothing.
- A record is four longs and no pointer. A long result is known by a handle and a waiter by its number.
- A release takes the object's waiters whole, and fetches their clients 64 at a time.
- The relay takes the fingerprint, once for three replicas, at the price of 8 bytes a call. Names are hashed once.
- C2 does not vectorise `sum += bytes[i] & 0xFF`, but does with the sign corrected by arithmetic: 171 ns against 40 for
  512 elements. A large vector is scanned for overflow once in 2^30 narrow merges, not in each.

| Measure | Before | After |
|---|---|---|
| Harness: a call of `round`, ns | 905, 898 | 606, 594 |
| Harness: an arrival with its share of the release, ns | 957, 1,044 | 360, 340 |
| Harness: the release, ms | 2.4, 2.6 | 0.56, 0.55 |
| `round`: median, ms | 90, 96, 96 | 90, 71, 93 |
| `round`: node thread, µs a call | 1.90, 1.75, 1.87 | 1.56, 1.40, 1.55 |
| `barrier`: median round, ms | 21.6, 20.5, 20.9 | 18.1, 18.9, 20.7 |
| `barrier`: last arrival to last release, ms | 29, 28, 28 | 26, 25, 25 |
| `hot` on 16 connections, million calls/s | 1.40, 1.52, 1.62 | 1.23, 1.44, 1.36 |

`hot` gained nothing, and may have lost by the longer envelope. Its data was in the cache already.

A claim's result has 12 bytes, so each was an object in the pool until the next checkpoint: 5% of the profile, and work
for the collector. Records now pack 12 bytes (a75b3db). The round's p99 went from 163, 163 and 171 ms to 137 and 123;
its median did not change.

## Longer runs (008f8df) and fewer segments (4fd39df)

Under `mix` an entry holds a few calls. That is too few for `Prefetcher` to overlap their misses, and too few to wake the
backups' thread for. Now a backup gathers entries up to 16 KiB or for a tick, and a run of 64 calls may span entries.

In the harness, finding a key's segment took four misses of its own. Segments of 32,768 places instead of 4,096 took a
call of `mix` from 731 and 645 ns to 589 and 585. A segment's split now takes 1 ms instead of 0.15. The state of `mix`
is 804 MB, as it was.

| Measure | Before | After |
|---|---|---|
| `mix` at 250,000/s on 400,000 objects, gathering switched on and off in one warm cluster: node thread | 73, 75, 77, 77% | 68, 66, 65% |
| The same: p50, ms | 3.3, 2.9, 3.0, 3.2 | 3.0, 2.7, 3.0 |
| Both changes, fresh clusters: `hot` on 16 connections, million calls/s | 2.05, 1.51, 1.36 | 2.97, 1.73, 1.92 |
| `mix` at 200,000/s, on 3 million objects and twice on 600,000: node thread | 79, 71, 70% | 70, 50, 59% |
| The same: p50, ms | 1.4, 3.8, 3.1 | 1.4, 10.4, 4.4 |

The last two of those runs were worse, and used more CPU. They came 4 s after a short load, and in a like run the compilers
still took three quarters of a core. Whether the change makes them slower to finish was not settled.

## What was not kept

| Idea | Outcome |
|---|---|
| Varints read a word at a time; remembering the last method and namespace | No difference in the harness, with three runs each. |
| Not prefetching a small map's values | 578 and 593 ns against 589 and 585. |
| Pending sums in 16-bit lanes | 18-23 ns for 512 bytes against 40, for a quarter more memory and a pass before each read. Only its loop was timed. |
| One array of records for each group, in order of arrival | Not built. Freeing below a floor, and finding a retry among thousands, each need an index that brings the misses back. The page's line, which is what it would save, is 2.5% of the profile. |

## What is left

A call of `round` now takes about 0.9 µs on each replica, of which a third is prefetching. On `hot` a fifth of applying
is parsing, and the rest is flat. On `round` the relays use nearly twice the CPU of the node thread and the backups'
thread together.
