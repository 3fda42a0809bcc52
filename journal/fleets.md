# Release 0.5.0 on many machines

## The questions

One machine [counts](waves.md) each node's bytes, but its 48 nodes share their cores and have no network, so it cannot answer these.

1. On 48 nodes of 4 cores, do B1 to B7 hold, beside the floor and 63ffb240 on the same machines? Is every answer right through a lost zone,
   a limping node and a power cut? Overload caused 57 elections among nodes that shared cores: does it cause any here?
2. On 1,000 machines of one core, does a round of 64 KiB still collapse (B8)?
3. The first set of 48 machines had very busy hosts. Do its ratios hold on quieter ones?

## The answers

[The manual](../docs/scale.md) has the figures of da6a2399. Both releases ran on the same machines at once, one of them idle. Runs measured for only 4 to 6 s,
and the floor's first run at 4 KiB (103 ms) came ten minutes before the series. During a round of 4 KiB, `st` was 0 to 58% by node, and programs used 3 to 12% of the cores.

| Log of the busiest node, MB a round | 0.5.0 | 0.4.0 |
|---|---|---|
| 4 KiB | 1.6-1.7 | 1.5-2.0 |
| 4 KiB, 60,000 workers | 5.9-6.4 | 8.2-8.3 |
| 64 KiB | 3.0-8.5 | 17-29 |
| Level 11, 1,000 workers | 2.8 | |

Level 11 took 6.0, 3.0 and 3.0 s. Each load machine sent 43 to 55 MB a second. The links' own limit was not measured, so B1 has no verdict.
The record through the delay, the thin link and the power cut has 251,826 calls. The lost zone ran under `mix --record`.

## Mildly slow nodes can take all places aside

B5 was missed, though the same faults are mended on one machine. Neither the delayed node nor the capped one stood aside. Only two of 48 may, and two nodes
whose hosts were busy held both places throughout. In that half hour a freed place was nearly always taken within a second. Our wrong guess was that slow nodes are rare
enough to be served in order of arrival. A node that is far slower should displace one that is a little slower. That is not built or tried.

## Not answered

The second question was not tried, nor was the overload. `levels` and 60,000 workers were started beside a dead node and a delayed one, as was level 11
with 6,000 workers, but the machines were gone before those results were read.
