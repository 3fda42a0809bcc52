# What sets the pace of a small round

This follows [lists](lists.md). A round of 6,000 workers and 4 KiB took 68 ms on three nodes of four cores, and the aim was 34.
One fault was found and fixed, which is worth 2 to 6 ms. **The aim is still missed by a factor of two.**

## How it was measured

Even on a machine that ran nothing else, one setting gave 74 and 89 ms within one run. So in the end 13 switches were drawn at random every
260 ms, and their effects were fitted together over 225 draws. That run's host was busy, and its median round took 84 ms.

| Phase, in ms from the opening, in a round of 74 | Relays at work, of 9 | What the others wait for |
|---|---|---|
| 0 to 12 | 2 to 4 | A named worker's read is logged and recorded, and one thread applies all 6,000. |
| 12 to 48 | 6 to 7 | Little. Under one relay waits for a core, and the load uses 6 to 9 of its 16 cores. |
| 48 to 63 | 4, then 2 | The last home, which ends 13 ms after the first. |
| 63 to 74 | 1 | That home's totals and then its arrivals, each with a commit. Node threads are half idle. |

## The fault

To keep long reads off the node thread, a replica forecasts the work of an entry. It counted the encoding of a sum for every `get`, though all
readers get one array. So in every round three entries of reads went to the followers' thread, and waited behind the last round's totals.
It showed when that thread was given the lowest priority, and the releases came later. Equal reads in a row now count once.

| Medians within that run, in ms | Before | After |
|---|---|---|
| The last read is applied | 14 | 9 |
| The last release is written | 30 | 24 |
| The round | 85 | 80 |
| Rounds in which a cohort was given up on | 25% | 12% |

The fit, which discounts outliers, gives a gain of 2.5 ± 1.2 ms. A second machine gave 4.6 ± 5.5, and the same 6 ms for the last release.

## What gave nothing

None of these was kept. Each figure has a standard error of 1.2 ms.

| Change, by itself | Added to a round |
|---|---|
| The barrier answers its waiters interleaved, from the last | -0.9 |
| Totals are always encoded off the node thread | -0.7 |
| A pile leaves once it has about 48 members | -0.6 |
| The node thread polls; quick acknowledgements are left alone | -0.2; -0.2 |
| Relays nap four times as long; clients hardly nap | 0.0; +1.3 |
| A relay passes chains on 96 at a time; a primary answers 256 at a time | +1.4; +1.6 |
| Primaries wait to join the homes' totals (530 for 757) | +1.6 |
| A cohort of small piles has the patience of large ones | +1.6 |
| One batch in flight | +2.0 |

In the coarser first run, these stayed within its noise: four relays, pinning, short slices for the node and log threads, followers at the
lowest priority, four threads for applying, and earlier word of commits to followers.

The wrong guess was that relays wait for cores behind the followers. All threads together had waited 149 ms a round, but the relays wait only 44.

## Calls made one by one

Unnamed workers with 32 KiB took 213 ms before the fix. In a later run on a busier host they took 331 before it and 275 after it (13 rounds each), and
release 0.4.0 then took 218. An earlier pair gave 526 for its 412. No pair was alternated, but none favours this release.

Such a round logs about 1,260 totals. Holding piles while calls keep joining them, much as 0.4.0 did, left 1,100 to 1,215 and saved no time.

## What is left

1. The barrier's own node releases its workers 4 to 5 ms after the others, and is the last to be back. The likely cause is that its node thread
   records 6,000 releases before it passes on its relays' reads. One record for a whole opening would remove that.
2. Relays take about 300 ms of CPU on nine threads, which alone is the whole aim. All threads take about 500 on twelve cores. So no order of the
   work reaches 34 ms. It takes a relay that moves a cohort as one, and records for whole lists.
