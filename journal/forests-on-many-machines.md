# Forests on many machines

## The question

Teams and subtrees have run only on one machine, where storage is a memory copy and at most 32 workers have a core each. Does a forest of 128 trees of depth 20 on
51.2 million rows of 100 features take a fifth of the time on 512 workers that it takes on 64, and under 120 s, with the same model? If not, where does the time go?
One machine cannot say: it has neither the cores nor a network. The smallest cluster that can has a core for each worker, three nodes, a driver, and enough storage
servers to hold and carry the moved rows.

## The answer

No. It took 673 s on 64 workers and 168 s on 512, which is **4.0 times as fast, and not under 120 s.** The model was the same in every node of every tree.
On 512 workers, 15% of the billed time was arithmetic and 65% was waiting or idle. A team goes at the pace of its slowest member, and the fit at that of its slowest team.

## The method

`python/bench/forest_fleet.py` ran the fit on 512 Parquet files. **Storage was `python/bench/blobs.py`, which keeps objects in memory,** on 24 machines of 2 cores for 64 workers, and on 96 for 512.
Workers ran four to a machine of 4 cores. They were started beforehand, with their loops compiled but nothing of the forest imported, so billed time is the fit's time for each worker.
Three nodes had 4 cores each, and the driver 8. A thread in each worker looked at its stack every 20 ms. Those are wall times, so arithmetic includes the time that a host withheld.

The machines were virtual, and their network was a tunnel with a round trip of 2 ms. It carried about 230 MB/s whether a machine had 2 cores or 8, and cost 3 to 8 s of CPU for a GB.
So a worker had about 57 MB/s. One machine of the four that were tried got only 90 to 120 MB/s. The hosts were uneven, as the table shows. Each column is one run.
All of it, with a rehearsal, took 200 core-hours. About a quarter of that went in starting the larger cluster and copying Python to it.

## The table

The third run has the two changes that are described below.

| | 64 workers | 512 | 512, changed |
|---|---|---|---|
| **Seconds** | **673** | **168** | **178** |
| Billed seconds; µs for a row and tree | 43,100; 6.6 | 86,200; 13.1 | 91,300; 13.9 |
| Score; digest | 0.8433; 1550dabb | the same | the same |
| Teams and their members | 2 of 32 | 21 of 24 | 16 of 32 |
| The driver's seconds to list and read; survey; bin; grow | 11.9; 11.1; 6.2; 643 | 7.3; 4.8; 2.9; 153 | 7.4; 4.9; 2.6; 162 |
| The first team, the median one and the last ended at | 534 and 673 | 93; 119; 168 | 96; 137; 178 |
| **Workers' time:** arithmetic | 30% | 15% | 11% |
| storage | 23% | 19% | 17% |
| waiting in the store, for others or for the nodes | 36% | 38% | 46% |
| idle, nearly all after their team had ended | 11% | 26% | 25% |
| **The mean worker's seconds:** reading, surveying and binning | 15 | 2.2 | 2.3 |
| imports, and waits between those stages | 11 | 11 | 9 |
| loading its share | 2.9 | 6.2 | 5.0 |
| tops: counting; waiting | 106; 68 | 14.6; 21 | 9.3; 32 |
| moving rows: sorting; writing | 32; 96 | 4.3; 17 | 3.6; 17 |
| subtrees: waiting for their rows, and writing them; growing | 37; 57 | 3.6; 5.3 | 4.3; 5.6 |
| waiting at the ends of those two rounds | 149 | 31 | 37 |
| grafting and deleting, with its wait | 21 | 4.2 | 5.6 |
| idle | 72 | 44 | 44 |
| **Storage:** GB written; read | 438; 470 | 434; 570 | 443; 548 |
| writes; reads; other requests | 11,100; 175,000; 14,100 | 11,100; 180,000; 11,200 | 11,600; 199,000; 14,900 |
| **A worker's** CPU seconds; the largest one's MiB | 195; 1,572 | 29; 1,476 | 24; 1,388 |
| **The driver's** CPU seconds; MiB | 20; 1,387 | 10; 1,402 | 10; 1,400 |
| **The median node's** share of its cores: used; withheld by the host | 11%; 10% | 34%; 26% | 30%; 29% |
| The median storage server's share of its cores | 14% | 18% | 16% |
| Withheld from workers' machines: median; worst | 6%; 28% | 5%; 53% | 4%; 52% |
| Those that lost over a fifth | 2 of 16 | 9 of 128 | 18 of 128 |

A node's machine never used more than 1.5 GB. The forest has 66 million nodes. The driver fetched 74 trees during the fit, and loading the others and scoring took 18 s more.
The last four minutes of the first run overlapped the start of the further machines.

## What it says

- **The limit is about 50 s.** A worker of the second run moves 2.0 GB, which takes 34 s at 57 MB/s, and computes for 25 s. Growing overlaps with fetching.
  Its arithmetic and storage together were 56 s, where the first run's were 353. So the work itself scales 6.3 times, and the rest is lost in waiting.
- **A few slow machines set the pace.** On those whose hosts withheld half their time, a worker counted for 21 to 32 s and wrote for 33 to 43, against medians of 13 and 16.
  Every round of their teams waits for them, though who was in which team was not recorded. The team that ended first took 93 s, and the median one would just have met the target.
- **A team that has ended cannot help.** Trees are dealt beforehand, and a full team admits nobody. Half of the 64 workers were idle for the last 140 s, and two thirds of the 512 for the last 35.
- **Three nodes are too few for the tops of 512 workers.** Each member sends whole histograms and reads whole totals. The nodes held calls back in both large runs, and only during the tops.
  In the third, even the worker that waited least there waited 12.7 s, against 3.0 in the second. Their hosts withheld over a quarter of their time. The bytes through them were not counted.
- **The front and the driver are no longer the trouble.** The front takes 15 s of 168, though a worker has only 2 s of work in it.

## Two changes

**Rows remember their nodes, which is kept.** Every round sent all drawn rows down from the root, though a top's last rounds have few open nodes.
A member now keeps each row's draws and node for the share that it counted last, within an eighth of its memory, and skips the rows that have reached a leaf or a subtree.
By itself, on one busy machine with a share of 1.6 million rows, it took counting from 7.8 and 7.9 s of CPU to 5.5 and 5.1. I had expected three times as fast.
In the third run, the mean worker's descending fell from 8.2 s to 3.1, and all its counting from 14.6 to 9.3. The fit gained nothing that one run can show, since the waits grew.

**Teams with equal numbers of trees, which is removed.** Of 21 teams, two had seven trees and the others six. Sixteen teams of 32 have eight each, which is a seventh less for the longest.
But the fit was slower. Larger teams meet more slow machines and send a third more histograms for a tree, and twice as many machines were slow in that run, so it does not tell these apart.
The commit is "Choose a number of teams that shares the trees evenly". Try it again once a slow member costs less.

## What to do next

None of these has been built. The seconds are the mean worker's in the second run, so they bound each gain.

1. **Let any worker grow any pack.** Packs need no share, so make them tasks that are claimed one at a time, with duplicates for late ones, and open to workers whose teams have ended.
   A member that has written its rows should go on to the next group's, and not wait. That attacks 31 s of waiting and some of the 44 idle.
2. **Let teams claim trees** in small batches, and let idle workers take a slow member's share. That attacks the rest of the idle time.
3. **Give the tops more nodes or fewer bytes.** First count the bytes, and run with nine nodes. A child could also leave the rounds as soon as its own draws fit, where it now waits until its parent's rows do.
4. **Write one tree's rows while sorting the next.** That is at most 4 s, and then the link is the limit. Only fewer bytes for a row go beyond it.
5. **Give a run the number of workers that its user starts.** With `workers=0` a forest is laid out for 32, so the benchmark sets `run.workers` afterwards.

## What was not measured

Real object storage, workers that are launched or that die, and 64 workers with the change that is kept. No run was repeated, and scikit-learn's score on these rows was not taken.

[The night on many machines](the-night-on-many-machines.md) has the runs of the design that replaced this one.
