# The targets of 0.5.0

The [manual](../docs/performance.md) has the figures of three alternating runs of c8eda8db and 63ffb240, with the peers, on a machine that ran nothing else.

| Target | Figure | Verdict | Tried |
|---|---|---|---|
| F1 | 1.07 times Ray's time when warm; fresh nodes take 1.09 times that | Missed; met for fresh nodes | [Fresh nodes](fresh-nodes.md), [running ahead](running-ahead.md), [waits](forest-waits.md) |
| F2 | 1.22 times as fast as Ray when warm, and 1.13 when fresh | Missed | The same |
| F3 | 4.5 s, where XGBoost took 10.2 in another sitting | Met | |
| F4 | 2.12, 2.15 and 2.39 s, with 84 MB in the busiest log. CPU was 10 s against a budget of 6.3, on a busy machine. | Missed, except for the log | [Forests' waits](forest-waits.md) |
| F5 | The busiest node logs 1.2 times the sums. For each copy of them, three runs logged 1.7, 2.3 and 2.8 times. | Met for a node; missed for a replica's share | [Waves](waves.md#the-busiest-node) |
| F6; F7 | 3.9 to 4.6 s; 5.2 s against TCP's 4.8, on a busy machine | Met | |
| R1; R2; R3 | 64; 126; 659 ms | Missed | [Rows](rows.md), [crowds](crowds.md), [pledges](pledges.md) |
| R4; R5; R8; R9; R10 | About 3.1 s; 2.8 times the floor's CPU; 1.0 to 1.2 times as fast as 0.4.0; 37 to 41 ms; 75 to 104 ms | Missed | [Each limit and its profile](limits-of-the-round.md) |
| R6; R7 | Longs 0.8 and TLS 1.4 times R1; 1.46 times, in single runs at 4 KiB | Met there | |
| A1; A2 | 1.0 times in the cases; 0.7 to 1.2 s | Met, but not for light loss of packets | [Slow nodes](slow-nodes.md) |
| A3 | 32 ms, against 0.4.0's 20 | Missed, and **worse** | [The cache](small-calls-and-the-cache.md) |
| A4 | 197 (186-198) and 629 (577-697) ms, against 0.4.0's 220 (153-421) and 584 (561-586) | Missed | [Failover](failover.md) |
| B1 | 1.8 s a level, or 1.51 times what the slowest link needs, in one run. It was right while a node died. | At the limit | [Fleets](fleets.md) |
| B2; B3; B4 | 1.75; 2.7; 1.56 times the floor | Missed | The same |
| B5 | 1.29 and 1.23 times, in one run | Met | The same |
| B6 | 2.8 times the median, in one run | Met | |
| B7 | 23 and 77 ms; 1,330 above normal, on busy hosts | Missed | [Calls on many machines](scale.md) |
| B8 | 325 and 652 ms on 500 machines, with changes of primary. It was right while nodes died. | Not run at its size; at half, missed but with no collapse | [Fleets](fleets.md#five-hundred-machines) |

The product's Java without `compat` has about 116,000 lines, where [the aim](size.md) is under 99,800. Of the seventeen classes that the data path was to replace,
`CombiningBackoff`, `LongCalls` and `Inflow` remain. None of them adds anything up.

| Class | Why it stays |
|---|---|
| `CombiningBackoff` | With it switched off, two of `CombiningStoriesTest` fail. In one, a merge that its object refuses rejoins total after total, and a call is never answered. |
| `LongCalls` | With it switched off, seven of `LongCallStoriesTest` and `SmallDisksStoriesTest` fail. Calls are logged that a replica's heap or disk cannot hold. |
| `Inflow` | It names `HeapMemory`'s four trickles. With only one, results could keep out the call that frees the heap. Without `HeapMemory`, [nodes died](pulled-calls.md). |

## Open failures

The [known issues](../README.md#known-issues) have tests that are expected to fail. These have none.

- No build has passed 100,000 seeds. The [simulator's journal](simulator.md#the-campaign-from-seed-900000000) lists those that fail, none with a wrong answer.
  Among them, tasks with leases of 30 or 200 ms crawl behind tiny queues, and in 921001958 [twins starve one another](bugs/known-many-twins-starve-one-another.md).
- On 48 machines, the small round's p99 is [worse than 0.4.0's](fleets.md#the-ratios-on-quieter-hosts). So are [three small shapes](limits-of-the-round.md#against-release-040) on one.
- Small calls were [slower than in 0.4.0](small-calls-and-the-cache.md#the-gain-did-not-repeat) in the last sitting.
