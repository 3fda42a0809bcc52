# The targets of 0.5.0

The [manual](../docs/performance.md) has the figures of three alternating runs of e2256a94 and 63ffb240, with the peers, on a quiet machine.

| Target | Figure | Verdict | Tried |
|---|---|---|---|
| F1 | 1.06 times Ray's time when warm; fresh nodes take 1.08 times that | Missed; met for fresh nodes | [Fresh nodes](fresh-nodes.md), [running ahead](running-ahead.md) |
| F2 | 1.25 times as fast as Ray when warm, and 1.1 when fresh | Missed | The same |
| F3 | 4.5 s, where XGBoost took 10.2 in another sitting | Met | |
| F4 | 1.99, 2.00 and 2.07 s, with 87 MB in the busiest log; CPU was not measured | At the limit | |
| F5 | 1.26 times the dense sums at the busiest node, in one run | Met against dense sums | [Waves](waves.md) |
| F6; F7 | 3.9 to 4.6 s; 5.2 s against TCP's 4.8, on a busy machine | Met | |
| R1; R2; R3 | 64; 129; 641 ms | Missed | [Rows](rows.md), [crowds](crowds.md), [pledges](pledges.md) |
| R4; R5; R8; R9; R10 | 3.3 s; 2.8 times the floor's CPU; 1.0 to 1.2 times as fast as 0.4.0; 41 ms; 87 to 138 ms, in few runs | Missed | Those, and [large rounds](large-rounds.md) |
| R6; R7 | Longs 0.8 and TLS 1.4 times R1; 1.46 times, in single runs at 4 KiB | Met there | |
| A1; A2 | 1.21 times at most; 0.8 to 1.2 s | Met | [Slow nodes](slow-nodes.md) |
| A3 | 17.6 ms, against 0.4.0's 11.3 | Missed, and **worse** | The cache of `muster tune` causes most of it. |
| A4 | 230 ms for a kill, before 9a21d5c9 was taken back | Missed | [Failover](failover.md) |
| B1 | 3.0 s a level | Not judged | [Fleets](fleets.md) |
| B2; B3; B4 | 1.56; 2.4; 1.56 times the floor | Missed | The same |
| B5; B7 | 1.6 to 12 times; 69 and 459 ms, on busy hosts | Missed | The same |
| B6 | 2.8 times the median | Met | |
| B8 | | Not measured | |

The product's Java without `compat` has about 116,000 lines, where [the aim](size.md) is under 99,800. Of the seventeen classes that the data path was to replace,
`CombiningBackoff`, `LongCalls` and `Inflow` remain. None of them adds anything up.

| Class | Why it stays |
|---|---|
| `CombiningBackoff` | With it switched off, two of `CombiningStoriesTest` fail. In one, a merge that its object refuses rejoins total after total, and a call is never answered. |
| `LongCalls` | With it switched off, seven of `LongCallStoriesTest` and `SmallDisksStoriesTest` fail. Calls are logged that a replica's heap or disk cannot hold. |
| `Inflow` | It names `HeapMemory`'s four trickles. With only one, results could keep out the call that frees the heap. Without `HeapMemory`, [nodes died](pulled-calls.md). |

## Open failures

The [simulator's journal](simulator.md#the-campaign-from-seed-900000000) lists the seeds that fail, with their causes.

`WaveRoomTest` fails from 9a21d5c9 on, so that commit was taken back. It probably only shifted the story's timing. Two waves each held one slot's room while their other
slot's staging went unanswered for over 2 s. Asking again sooner did not mend it, and the cause is still there.

Of 153,643 fresh seeds at da6a2399, 57 failed, none by a wrong answer. They showed two hangs, which are [known issues](../docs/known-issues.md). Seed 900034165, a salvage without a copy, is not traced.
