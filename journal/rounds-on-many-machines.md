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
