# Rounds on many machines

## The questions

One machine has no network, and its 48 nodes would share their cores. The smallest cluster that answers these has the brief's 48 nodes of 4 cores, and 24 machines for the load.

1. What does a round of 6,000 workers and 4 KiB take, beside the floor and 0.6.0 on the same machines? Is one round in twelve still 300 ms longer, and if so why?
2. Is a delayed node, or one that loses 3% of its packets, worked around within 5 s?
3. What is the worst round during a whole rolling upgrade from 0.6.0?
4. Does overload still make nodes stand aside by turns?

## The method

The nodes had heaps of 3 GiB, in three zones. 7f4b2a37 and release 0.6.0 each ran a cluster on the same machines, and were loaded in turn. The load machines had 4 cores, where earlier runs gave them 8.
The load was `bench round --claim-apart --values double`, measured for 13 or 14 s, and the floor ran 200 rounds. The machines were virtual, and their network was a tunnel with a round trip of 2 ms.
Hosts withheld 1 to 12% of the time from most nodes, and 15 to 34% from five. Nodes used about 22% of their cores, and load machines 17%.

On every machine, a thread of real-time priority woke every 40 ms. It noted how late it was, and TCP's counts of timeouts and of probes for a lost tail. Every JVM logged its pauses.
All of it took about 95 core-hours.

## A round

| Median; p99, in ms | First | Second | Third |
|---|---|---|---|
| The floor, with its worst round for the p99 | 73; 521 | 74; 421 | 85; 391 |
| 7f4b2a37 | 148; 482 | 229; 550 | 201; 473 |
| 0.6.0 | 130; 274 | 215; 403 | 138; 341 |

**The target is missed.** The median is 2.7 times the floor's, where 1.3 is meant, and the p99 is 2.4 to 3.3 times the median. With the claim beside the last round's read, which is the default, one run took 156 and 428.
The new code was slower than 0.6.0 in all three pairs. The runs of one cluster differ by more than that, and the two clusters had different nodes standing aside, so this does not show that the code is the cause. Nor does it clear it.

## The slow rounds

Eight of 213 rounds took 150 ms more than their run's median, and two took 300 more. For 0.6.0 it was six of 250. The floor has such rounds too.

| Suspect | What the fourteen rounds showed |
|---|---|
| A worker's lost packet, as [on one machine](lost-packets.md) | No load machine had a timeout in any of them. With `tcp_rto_min_us=50000` there, a run took 234 and 729 ms. |
| A node's lost packet | Three rounds had timeouts at a node, and eleven had none. |
| Garbage collection | A node's longest pause was 5 to 33 ms, against a mean of 9 to 16 in usual rounds. |
| A machine that stands still | The real-time thread was at most 23 ms late. |
| Packets that are late, and not lost | In five of the six runs, slow rounds had 2 to 9 times as many probes as usual ones. |

So our guess of lost packets was wrong for these machines. Packets are late, probably in the tunnels of machines whose hosts are busy, since a tunnel's process needs the machine's cores. That was not shown directly.

## A delayed and a lossy node

| One run | Median round before | In the first 5 s: the worst | From 5 s on | It stood aside |
|---|---|---|---|---|
| 100 ms of delay, for 20 s | 276 | 733 | 228 | after 2.6 s |
| 3% lost, for 22 s | 279 | 641 | 222 | **never** |

Both are within 1.3 times, but the second says little. Weak machines held both places aside, so the lossy node kept its work. Rounds took 185 ms after the faults, so the loss may have cost a fifth.
On machines that took 100 ms, its timeouts would weigh more.

## A rolling upgrade

The nodes were upgraded zone by zone, one at a time, each after `safe-to-stop`. With `upgrade finish`, which took 2 s, that lasted 377 s. Of 1,587 rounds none failed or was wrong.
Their median was 228 ms and their p99 561. **One took 1.55 s, which misses the target of 1 s.** The next worst took 0.74.

Four things fell within that round. A node stopped, and the one before it took four groups back. A weak node left its place aside and took its primaries back, during which two peers found it silent and one of its groups
had a further election. Another weak node stood aside in its stead. Which of these cost the time was not traced. Holders could keep their places while a node is away, which was not tried.

## Standing aside

**Nodes still take turns,** despite [the rule against it](bugs/weak-nodes-take-turns.md). With no overload, they stood aside 19 times in seven and a half minutes, and a freed place was nearly always taken within a second.
Rounds of 256 KiB then ran beside 24,000 workers of `spread`, while further machines were joining the tunnels. Eleven nodes stood aside 17 times in 110 s, two of them three times each. Earlier it was 47 times in ten minutes.
`spread` made 430,000 calls a second, none of which failed, and the longest took 1.4 s. The rounds' own figures were lost when I cleared a folder.

Five to eleven of 48 such machines are weak, and there are two places. So a fault that is no worse than a busy host finds no place, and each change of holder moves primaries and clients for little gain.

## A second set

The first set left these open. They need the same 48 nodes and 24 machines of load.

1. Is this release really slower than 0.6.0 there? On one machine it is not.
2. Do nodes still stand aside by turns, and does a lossy node now get a place?
3. Does a rolling upgrade keep every round under a second, now that a restarted node gives its place up at once?
4. What do `levels`, rounds of 64 KiB and `mix` take in this release?

The layout and the load were as before. Hosts withheld up to 8% of the time from 37 nodes, and 9 to 36% from the other eleven. The build was 1ed6fefe with the change for question 3. It took 123 core-hours.

### Against 0.6.0

| Median; p99, in ms, in the order of the turns | Warming | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| The floor, with its worst round for the p99 | | 118; 196 | 107; 195 | 103; 226 | | |
| This release | 258; 610 | 221; 735 | 263; 636 | 201; 443 | 150; 348 | 174; 335 |
| 0.6.0 | 295; 665 | 199; 625 | 188; 400 | 178; 405 | 176; 396 | 208; 602 |
| 0.6.0's clients on this release's nodes | | 164; 386 | 172; 331 | | 155; 375 | 247; 462 |
| This release's clients on 0.6.0's nodes | | 199; 436 | 253; 614 | | 188; 424 | 285; 802 |

The first two runs of the last two rows came after turn 3. After three turns this release had been the slower in six pairs of six, counting the first set, and I took that for a real loss. **That was a wrong guess, or the loss is small.**
In the twelve runs that followed, with both releases' clients, its nodes had a median of 168 ms and those of 0.6.0 203. One cluster's runs differ by up to 1.75 times, so runs of 14 s cannot show a tenth.

A finer test had three suspects take turns of 3 s on one cluster, for two minutes. Each setting had about 120 rounds.

| Setting | Median, ms | Mean |
|---|---|---|
| As released | 167 | 182 |
| TCP's least timeout back at 200 ms | 174 | 180 |
| No thread polls | 186 | 189 |
| 0.6.0's entries and slices | 180 | 190 |
| All of those | 157 | 179 |

Undoing one change gained nothing. Undoing all gained 6% of the median and 2% of the mean, which is less than the other settings differ by. The rolling upgrade agrees: its rounds took 180 ms before the first node stopped, and 173 from then on.

**B1 is given up, at 1.9 times the floor.** Its roofline is the floor itself, whose round is one trip of each worker and three hops between nodes. Muster's has two trips of each worker, since the floor makes no claim, and four commits in a row.
Each waits for the slowest of many tunnels, while the nodes use about a quarter of their cores. [The profile](where-the-time-goes.md) has the phases, and [light rounds](light-rounds.md) the designs that were tried for that load on each node.

### Standing aside

| From a minute after the start, for 8.5 minutes of rounds | Times that a node stood aside |
|---|---|
| This release | 2 |
| 0.6.0, on the same machines | 15 |

So [the mend](bugs/weak-nodes-take-turns.md#that-was-not-enough) works on many machines. In three minutes of 64 KiB, `mix` and `levels`, places still changed hands seven times.

| One run | Median round before | In the first 5 s: the worst | From 5 s on | It stood aside |
|---|---|---|---|---|
| 100 ms of delay, for 20 s | 289 | 789 | 202 | after 3.2 s |
| 3% lost, for 22 s | 196 | 385 | 167 | after 2.3 s |

Rounds took 177 ms after the faults, so the first 289 was the hosts' doing. Both faulty nodes had a place though weak machines had held both.

### The rolling upgrade

A restarted node has forgotten why it stood aside, and used to give its place up when it first judged itself, 10 s after its start. By then a rollout is at other nodes. It now does so as it starts, so that its primaries and clients return
when any restarted node's do. The cost is that a node which is still slow has work for about 12 s after its restart, where it had it for 2.

The upgrade took 313 s. No round failed or was wrong. The worst took 872 ms as any machine of the load saw it, and the next 766, 745 and 744 at the first. **So the target is met, in one run.**
One holder was restarted in it, and gave up its place within 4 s of being stopped. The first set had only one round over a second in 1,587, so this run does not prove that the change is the reason.

### Other loads

Rounds of 64 KiB took 517, 520 and 395 ms, between runs of the floor of 274, 386 and 295. Five levels of 70 MiB had a median of 3.3 s. `mix` had a median of 29 ms, a p99 of 384 and a worst call of 1.5 s, after 12 s of warming.
The last two are far above [0.5.0's](fleets.md#the-figures-of-the-release) 1.8 s and 77 ms. Those had quieter hosts and twice the cores for the load. Neither ran beside an earlier release here, so a loss is not ruled out.
