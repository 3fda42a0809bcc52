# One run that floods the cluster

## The problem

While one run flooded the cluster with merges, another's rounds took nearly twice as long, and some took 4 s. The aim was 1.3 times as long, and half a second at worst.

The stalls came with floods of tiny merges, and with the nodes' warning that they were holding calls back. A node lets in up to 96 MiB of small calls, which is a few hundred thousand,
and its groups work them off in order. So every call of the other run waited for all of them. With 20 calls under way for each flooding client instead of 3,000, the worst round
fell from about 1,500 ms to 183.

## The options

| Option | Verdict |
|---|---|
| A queue for each namespace at every primary | It would be fair between equals too. But calls travel in batches that mix namespaces, and they also wait in relays and on links. Not built. |
| Always let in fewer small calls | It would slow a lone run on a long link, or one with thousands of workers behind one connection. Not built. |
| **A narrow share for deep connections, while another namespace is in use** | Chosen. It keeps the queue in the flood's own clients, and changes no message. |

A connection is deep if it has over 32 calls under way. The share is 512 KiB for each node, and takes only calls under 2 KiB, whose cost is their number. Calls that wait leave it at once, or
the parties of one barrier would keep out their own last arrival. `FloodStoriesTest` has a story for the limit, one for its absence and one for the waits, and each fails without its part.

## What it gained

Three nodes of 4 cores with heaps of 2 GiB served 375 workers' rounds of 4 KiB, which usually came 40 to 55 times a second. A flood ran for 5 s on 12 other cores. The builds took turns on a machine of their
own, whose host withheld much time during all of 0.6.0's runs and one of the new build's. A rate leaves out the flood's first two seconds.

| Flood | | 0.6.0 | Now |
|---|---|---|---|
| 100 clients, 3,000 merges of 16 bytes each | The other run's rounds a second | 0.9, 1.5, 1.4 | 19, 20, 21 |
| | Its worst round, ms | 2,034, 884, 986 | 93, 84, 78 |
| | The flood's calls a second, thousands | 664, 714, 527 | 586, 567, 585 |
| 100 clients, 32 of 256 KiB each (one run) | Rounds a second; the worst | 21; 108 | 23; 95 |
| 12 clients, 2 of 16 MiB each (one run) | Rounds a second; the worst | 9; 337 | 9; 255 |

So no round took half a second, but **the aim of 1.3 is missed**: rounds take 2.4 times as long beside tiny merges, about twice beside those of 256 KiB, and five times beside the largest.
Nothing was changed for the last two. A flood fills the nodes' threads however short its queue is, so the aim needs it to be slowed, or the other run's calls to pass it.

In the same runs, the new build made 399,000 and 400,000 calls a second on one counter, and 392,000 and 408,000 on many, when the host was quiet. The least disturbed run of 0.6.0 made 427,000 and 405,000.

## What is left

- Only a node that has clients of both runs knows of the other. A run with fewer workers than there are nodes is protected in part.
- After 5 s without a call, a run's first one finds the whole queue again.
- **A wrong guess:** that the largest merges fill the nodes' piles and so keep small ones waiting. A build that printed each such wait printed none.

## Floods of long values

The median was tried again, and **1.3 is still missed.** Settings took turns beside one flood, for about two seconds each. A cell has the other run's median round over its usual one, and then the flood's calls a second.

| | 100 clients, 32 of 256 KiB each | 12 clients, 2 of 16 MiB each |
|---|---|---|
| As it is | 3.0; 19,000 | 7.5; 30 |
| Pieces and a log window of 256 KiB | 2.2; 18,000 | 9.8; 22 |
| A home lets in one long call at a time | 2.0; 3,800 | 16; 19 |
| Homes invite senders only in the first quarter of every 400 ms | 0.95; 4,200 | 9.5; 20 |
| Each node logs bulk at 100 MB a second | 2.7; 17,500 | 2.6; 22 |
| At 40 MB a second, in two turns of another run | 2.2, 1.9; 20,000 | 1.6, 1.2; 18, 8 |

The shorter values fill the relays' cores, and the longer ones the log and the threads that apply it. So no one limit helps both, and each reaches the aim only by taking half of the flood's speed or far more.
A heavy run is no fault, so it should pay that only for a neighbour that is really busy.

That was built (1e47bdb41). Each node counted the small calls of other namespaces, and slowed the log's bulk in proportion: to 100 MB a second at 5,000 calls a second, and never below 40.
It took turns with 0.6.0 on a quiet machine, where the other run's rounds usually took 15 to 19 ms.

| The other run's median round, ms | 0.6.0 | With the pace |
|---|---|---|
| Beside 256 KiB | 38, 37, 40 | 34, 37, 34 |
| Beside 16 MiB | 79, 69, 75 | 64, 71, 83 |

It gained nothing, and was removed. The likely reason is that a run which is held up makes few calls, and so earns too little to get going again. A steeper rule would cap every heavy run at 40 MB a second
beside an ordinary neighbour. A better one would go by how long the other run's calls wait, and not by their number.

## Many connections, and long values again

These figures are from the simulator: three nodes, one group, and links that are the only limit. The other run sets a value of 4 KiB, and a cell has its median and then the flood's calls a second.

**Many shallow connections** are fixed. A relay finds the namespace that makes most of its calls by Boyer and Moore's vote, which costs a comparison for each call, and takes that one's connections for deep from their fourth call on.
Counting each namespace's calls exactly would have needed a table on the busiest path. The first three calls always pass, or a stuck group's calls could keep out a worker's renewals.

| 500 connections with 30 calls each, on 2 MiB a second (8 ms alone) | |
|---|---|
| As it was | 511 ms; 27,300 |
| With the vote | 35 ms; 25,700 |

**For long values,** a node's window for bulk was narrowed while another namespace was in use. The links carry 100 MiB a second, and the call takes 4.2 ms alone.

| Window | 64 of 256 KiB | 4 of 4 MiB |
|---|---|---|
| As it is | 80 ms; 200 | 81 ms; 12 |
| 4 MiB | 21 ms; 198 | 4.3 ms; 11 |
| 512 KiB | 5.8 ms; 107 | 4.3 ms; 11 |

That looks like a fix, but it was not kept. The simulator charges nothing for processors, and on real ones the same idea doubled the other run's rounds beside the longest values (the third row of the table above).
It would also narrow a large allreduce, whose parts stay in that window until they are added up, whenever any second namespace made a call. No quiet machine was at hand to settle either point.
`FloodStoriesTest.norIfTheyAreLong` is expected to fail until then.
