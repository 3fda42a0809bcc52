# Release 0.5.0 on many machines

## The questions

One machine [counts](waves.md) each node's bytes, but its 48 nodes share their cores and have no network, so it cannot answer these.

1. On 48 nodes of 4 cores, do B1 to B7 hold, beside the floor and 63ffb240 on the same machines? Is every answer right through a lost zone,
   a limping node and a power cut? Overload caused 57 elections among nodes that shared cores: does it cause any here?
2. On 1,000 machines of one core, does a round of 64 KiB still collapse (B8)?
3. The first set of 48 machines had very busy hosts. Do its ratios hold on quieter ones?
4. Three runs of 60,000 workers on one cluster took 405, 578 and 1,341 ms. Does each run leave something that slows the next?

## The first set of 48, on busy hosts

| da6a2399, ms | 0.5.0 | 0.4.0 | Floor |
|---|---|---|---|
| 4 KiB | 250 (222-325) | 381 (375-385) | 160 (103-162) |
| 4 KiB, 60,000 workers | 1,017 (987-1,027) | 1,525 (1,462-1,760) | 429 (375-524) |
| 64 KiB | 881 (681-892) | 890 (862-956) | 565 (468-611) |
| `mix`: p50; p99 | 69; 459 | 80; 609 | |
| 16 KiB beside a delayed node; a thin link | About 540; up to 4,100, against 340 | | |

The last table's lost zone and power cut are from this set too. Both releases ran on the same machines at once, one of them idle. Runs measured for only 4 to 6 s,
and the floor's first run at 4 KiB (103 ms) came ten minutes before the series. During a round of 4 KiB, `st` was 0 to 58% by node, and programs used 3 to 12% of the cores.

| Log of the busiest node, MB a round | 0.5.0 | 0.4.0 |
|---|---|---|
| 4 KiB | 1.6-1.7 | 1.5-2.0 |
| 4 KiB, 60,000 workers | 5.9-6.4 | 8.2-8.3 |
| 64 KiB | 3.0-8.5 | 17-29 |
| Level 11, 1,000 workers | 2.8 | |

Level 11 took 6.0, 3.0 and 3.0 s. Each load machine sent 43 to 55 MB a second.
The record through the delay, the thin link and the power cut has 251,826 calls. The lost zone ran under `mix --record`.

### Mildly slow nodes took all places aside

B5 was missed there, though the same faults are mended on one machine. Neither the delayed node nor the capped one stood aside. Only two of 48 may, and two nodes
whose hosts were busy held both places throughout. In that half hour a freed place was nearly always taken within a second. Our wrong guess was that slow nodes are rare
enough to be served in order of arrival. A node that is far slower now [displaces](slow-nodes.md) one that is a little slower.

## The harder target

This second set ran 92feae4f, once for each figure. Its hosts withheld 3% of the load machines' time.

- **Level 11** with 1,000 workers fell from 3.8 s to 1.6 over 14 levels as the code warmed, and the measured ones' median was 1.8. A load machine sent 219 MB a level.
  With all 24 sending bare TCP to all nodes, the slowest reached 184 MB a second and the median about 440. So the slowest link needs 1.19 s, but a usual one only 0.5.
- **With a node's death and another's delay** of 100 ms, the worst level took 5.0 s and the median 2.0. All totals were right.
- **With 6,000 workers,** three levels took 6.5, 9.8 and 12.2 s, and the heaps of 3 GiB held. We do not know why they grew longer. All nodes together logged 92 MB a level, against 86 for 1,000 workers.
- **60,000 workers** took twice as long beside those two faults. Three more nodes took turns in the second place aside as the workers connected. The cause was not traced.
- **B5 holds.** The delay cost five rounds of 460 to 710 ms, and the thin link one of 4.1 s. Rounds then took 190 and 181 ms, against 147 before the faults and 183 between them.

## The ratios on quieter hosts

A third set ran 3d594107 with the rule that a small lag must last. Its hosts withheld 7%, and [the last table](#the-figures-of-the-release) has its rounds. Times were about half
the first set's or less, but the ratios to the floor stayed near: 1.75, 2.7 and 1.56. About one small round in twelve took 300 ms longer than the rest, which gives a worse p99 than 0.4.0's.
Two of the floor's three runs also had such a round, so lost packets are a suspect. That was not traced.

Its three runs of 60,000 workers grew slower, and we guessed that each left something behind. That was wrong. On a fourth set, c8eda8db took 926, 767, 521, 698 and 462 ms
in five runs, and 0.4.0 took 1,608, 990, 1,342, 955 and 1,089 between them. The one run of 1,341 ms is unexplained, since no node logged anything during it.

## Overload

On the third set, rounds of 256 KiB and 24,000 workers of `spread` ran together for ten minutes, with the median machine 85% busy. No call failed, and no replica moved.
But **primaries did move**, 386 times, because nodes stood aside 47 times. Most had lags of 10 to 35 ms, and a few nodes took turns again and again.
A node that stands aside has no load, so it probably looks sound and gives up its place.

## Five hundred machines

A thousand machines were not to be had, so **B8 is not answered at its own size.** fc1100b2 ran on 425 nodes and 75 load machines, all of one core, with the full 6,000 workers.
A rehearsal on 110 nodes with 800 workers had taken 267 ms at 4 KiB, against the floor's 137, and 292 at 64 KiB.

- The cluster was healthy about two minutes after its nodes started.
- **The round of 64 KiB did not collapse.** It took 652 ms, and the busiest node logged 0.9 MB a round. On 850 nodes, 0.3.0 had logged 53 MB.
- Primaries changed about four times a second, since nodes stood aside 196 times in six minutes, for a median lag of 6 ms. A small lag must now last longer, which was not tried at this size.
- Five nodes lost power, five seconds apart, and every answer was right. Four cost rounds of under 2 s, but the fifth cost one of 9.3 s. The simulator then showed a pull's
  timer being [paid twice](slow-nodes.md), which fits. Its fix was not tried at this size either.

## The figures of the release

The manual had these until 0.7.0. They are 0.5.0's, from the sets above, with 8 cores for each machine of the load. The targets are those of that release.

| Milliseconds | Muster | Floor | Target |
|---|---|---|---|
| `levels`: 1,000 workers of 70 MiB | 1,800 | 1,190 on the slowest link | 1.5 times that: at the limit |
| The same with one node dead and one delayed | 2,040 | | |
| `levels`: 6,000 workers of 70 MiB | 9,800 | | |
| `round`: 6,000 workers of 64 KiB | 294 (278-306) | 188 (181-226) | 1.25 times the floor: **missed** |
| `round`: 60,000 workers of 4 KiB | 578 (405-1,341) | 216 (194-277) | 1.5 times the floor: **missed** |
| The same with one node dead and one delayed | 764, against 380 otherwise | | |
| `round` of 16 KiB, 5 s after a node is capped at 10 Mbit/s | 181, against 147 before | | 1.3 times: met |
| `mix` at 300,000 calls a second: p50; p99 | 23; 77 | | 12; 35: **missed** |
| Its worst wait when a zone loses power | 2,650, against 1,320 otherwise | | 700 more: **missed** |
| A round during a power cut of all; the slowest after that | 14,100; 1,180 | | Three times the median afterwards: met |
| `round` on 425 nodes of one core: 4 KiB; 64 KiB | 325 (317-412); 652 (583-672) | | |
