# Direct connections

## The problem

A client holds one connection, and its node relays each call to the group's primary. On three nodes, two calls in three
take that extra hop, with their bytes. A client that sent each call straight to its primary would save the hop, but would
need more connections. The first version chose relaying without measuring the other side.

## The trial

Commit `7b2cf06`, reverted by the next. With `-Dmuster.trial.direct=true`, `muster bench` asks the nodes who leads each
group, gives every worker a client for each node, and picks one by the object's name. Calls keep their identities and
every answer is checked. A named worker has three names, so it makes three checkpoints in 20 rounds instead of one.

It flatters direct connections in that the map is fetched once, for the whole process. It is unfair to them in that a
worker has three whole clients, and that a call still passes through a relay thread on the primary's own node.

## Figures

Three nodes of 2 cores and the load on 6, all on one 32-core machine whose other work shared those cores (load average
45 to 170). 6,000 workers; 4 s measured after 3 s of warm-up (6 s for 4 KiB). The sides ran alternately, and runs are
listed in order; the first of each met the heaviest load. CPU is in µs per call, without the JIT compiler, and for the
nodes it is the sum of all three. The base was `385c972`. No run had a failed call or a wrong answer, and the primaries
were the same after each direct run as before it.

| Workload | Measure | Relayed | Direct |
|---|---|---|---|
| `round`, 4 KiB | median round, ms | 525, 327, 328, 304, 305 | 1,057, 323, 326, 378, 345 |
| | nodes' CPU | 56, 42, 45, 44, 43 | 88, 46, 47, 52, 49 |
| | of that, node threads | 29, 21, 24, 22, 23 | 45, 24, 24, 27, 25 |
| | of that, relays | 18, 13, 14, 13, 13 | 26, 14, 16, 16, 16 |
| | load's CPU | 33, 31, 34, 36, 30 | 58, 39, 45, 47, 46 |
| `round`, 64 KiB | median round, ms | 2,122, 1,306, 1,212, 1,328, 1,697 | 2,666, 1,098, 1,445, 1,608, 1,604 |
| | nodes' CPU | 257, 165, 232, 241, 234 | 191, 135, 188, 190, 211 |
| | of that, node threads | 92, 76, 88, 95, 79 | 80, 51, 71, 76, 79 |
| | of that, relays | 48, 30, 41, 42, 37 | 40, 24, 33, 34, 38 |
| | load's CPU | 128, 101, 131, 111, 97 | 160, 99, 136, 178, 147 |
| `mix --rate 60000 --objects 300000` | thousands of calls/s | 37, 60, 61 | 20, 60, 60 |
| | p50, ms | 3,103, 2.4, 206 | 4,522, 2.1, 2.4 |
| | p99, ms | 3,553, 37, 551 | 6,091, 51, 103 |
| | nodes' CPU | 76, 64, 52 | 126, 66, 67 |
| | load's CPU | 48, 45, 40 | 60, 52, 58 |
| `churn --rate 500` | p50, ms | 1.4, 1.2, 1.4 | 2.0, 1.1, 1.0 |
| | p99, ms | 7, 4, 8 | 12, 5, 4 |
| | nodes' CPU | 242, 282, 240 | 235, 259, 287 |
| | load's CPU | 120, 143, 145 | 149, 137, 151 |

A 64 KiB run holds only two or three rounds, so its figures are rough. The `mix` runs with a p50 above 100 ms had fallen
behind their rate, and tell more of the machine than of either side.

## The choice

Relaying stays. With 4 KiB histograms, direct connections cost the nodes a tenth more CPU and the clients two fifths more,
and the round was no shorter. With 64 KiB they saved the nodes a fifth, but the clients paid a third more and the round
was again no shorter. [Folding](folding.md) saves the nodes half there, with no more connections. Direct connections also
tripled the sockets, and every client would have to follow the map and failovers.

[On 48 machines](scale.md#relayed-against-direct) the choice was the same, until the two were blended.

## The blend (kept, as shortcuts)

On 48 nodes a relayed call makes eight hops, and `mix` at 300,000 calls a second had a p50 of 20 ms where one bare round trip under the
same load took 2. We first tried the blend in the benchmark, with a client for each node in every worker, and changed the rule every
4 s within one run of 600,000 objects. Figures are medians over load machines and seconds.

| Cold calls go directly to | Also relayed, besides the hot counter | p50, ms | p99, ms |
|---|---|---|---|
| No node | | 19.4 | 47 |
| The 8 most called nodes | The top 4 maps and 2 counters | 17.3 | 56 |
| 24 nodes | The same | 14.3 | 48 |
| All 48 | The top 16 and 8, with three times the gap | 10.2 | 36 |
| All 48 | The top 4 and 2 | 9.4 | 36 |
| All 48 | Nothing | **8.7** | **30** |

Nothing that keeps one connection moved the median, in another run whose base was 19.9 and 51:

| Tried | p50 | p99 |
|---|---|---|
| No pacing of links; three times the gap | 20.0; 19.8 | 58; 56 |
| No junctions, twice the gap | 20.6 | 80 |
| Replies skip the junction, twice the gap | 20.7 | 57 |

So the gain needs nearly every connection: 288,000 for this fleet, which the design had ruled out for its workers. We kept that rule for
them. A client earns shortcuts only by 40 small calls in 2 s, opens one every 200 ms, and loses them when it waits often, is named, or falls
quiet. A round's workers therefore never have one. A node gives them half of its descriptors at most.

- **The primary says what is hot.** A client cannot tell: it calls the hot counter seven times a second. A node offers its quietest groups, up to
  20,000 calls a second in all, and sends a changed offer with its next reply. A stale route or offer only means that a call is relayed.
- **Only first copies take a shortcut.** Any failure, or 200 ms without an answer, closes it, and its calls go by way of home as after any
  lost connection. So failover has no second mechanism.
- **The hot counter still needs junctions,** though its homes are no longer busy. A node now also takes the junction to one primary to which it
  sends more than its share of 20,000 packets a second.
- **The client finds slots itself,** with 50 lines of XXH3 for short names. Hints for each object would teach it nothing under Zipf's long tail.

As built, with 24 load machines on two more sets of machines. One node of the second was saturated at half the others' packets, and set every tail.

| p50, p99 in ms | Shortcuts | Relayed |
|---|---|---|
| 300,000/s, 600,000 objects, first set | 11.5, 55 | |
| 300,000/s, second set | 18.6, 278; 15.2, 109 | 30.0, 487 |
| 1,000,000/s, first set | 124, 6,431 | |
| 1,000,000/s, second set | 190, 10,609 | **89, 1,335** |

**At a million calls a second they lost.** The load machines were the limit. A connection that carries three calls a second acknowledges each reply
in a packet of its own, so they sent a third more packets and fell behind. A client now uses no shortcuts while most of its calls take over 50 ms.
With that rule, on another set, a million calls a second had 79 and 327 ms, and three runs at 300,000 had 11.7-12.3 and 38-41. For the first 15 s, while
shortcuts open, the p99 is 50 to 200 ms. How much of that is the handshakes, and how much the load's cold JVMs, we did not separate.

The Python client has no shortcuts. Not measured: TLS, where a fleet's shortcuts cost each node 6,000 more handshakes over ten seconds.
