# The front of a fit on many workers

## The problem

The front is all that comes before the first tree: the census, the categories, the survey and the binning. [On many machines](the-night-on-many-machines.md) it took 30 s on 512 workers, 51 on 1,000
and 114 on 6,000, while a worker computed for 1 to 5 s. Reading the code gave five causes.

1. Every worker fetched every bundle's terms in each stage, and the names of all parts with the plan of the trees.
2. Each round of merges was a stage that the driver began and all workers followed. The night had 11 stages on 1,000 workers.
3. A set of tasks keeps a task for its last worker for only about 150 ms. A worker that came later lost its bundle to one that had to read it again.
4. A slow task was never repeated, since its duplicate would have had to read the bundle first. Nor was a slow request.
5. The categories' values travelled as Arrow holds them, with eight bytes of offset and eight of count for each.

## The design

**A worker does the bundles that it holds without claiming them.** Every attempt gives an equally good result, so it just stores its own unless one is there.
**Whoever completes a group of up to six results merges them at once,** and so on upwards, until eight are left for the driver. So a stage has one order, and the night has five.
The sets of tasks are only a backstop. If a stage lasts for longer than a worker took to read a bundle, that worker goes through them, one for each round of merges, and makes what is lacking.
The driver watches the results, and aborts the sets when it has them all. A worker whose result has come from elsewhere stops at its next file or part.

| Option | Why not |
|---|---|
| The store's teams | They keep parts with their holders, but need version 7 and at most 8,192 parts. Their levels are numbered, where a later driver finds a stage by its contents. Merges would still be stages. |
| Duplicates in the old sets | A duplicate's worker comes late to the next stage, loses its own bundle, and so the reading goes on from stage to stage. |
| One set, whose tasks climb through the merges | If a worker that was chosen to merge died after another had finished its task, nobody would make that merge. |
| Merging the tallies by ranges of the values' hashes | It would spread the last merges over more links, but changes the bound on a tally's error, on which the vocabulary depends. |
| The tally in the census's task | The search for copies needs the classes' numbers, which the census gives. |
| Groups of six throughout | With 12 bundles the driver got two results, and the sample's 40 MB made one more hop: the survey took 2.4 s against 1.65. Groups are now as small as leaves eight, and up to 16 results are not merged. |

Items are posted in pages of 32, and the parts are listed in pages of 256. The driver's calls for those, and its results of the census and the binning, still grow with the table's files, as its listing does.

## What each change gained

`python/bench/forest_front.py` ran 32 workers on 4 cores, each with 10,000 of the night's rows. Each process had a link of 57 MB/s, and each request took 30 ms more.
In the second column 3% of the writes, drawn afresh in each run, took 8 s. The machine was busy, most of all in the third turn. All runs gave the same bins and edges.

| Each line adds to the one before | Seconds | With stalled writes | MB that a worker read, besides its file | MB that the driver read |
|---|---|---|---|---|
| Before | 7.7, 6.8, 10.2 | 17.4, 31.2, 29.9 | 9.1 | 56 |
| Holders, merges without stages, pages | 5.9, 5.8, 6.8 | 12.1, 8.7, 17.9 | 8.1 | 78 |
| Tallies, values and sums compressed | 5.4, 5.1, 11.7 | 9.3, 16.4, 15.7 | 3.6 | 55 |
| Workers repeat late requests | 4.9, 4.8, 9.4 | 12.6, 16.1, 8.3 | 3.6 | 55 |
| The driver repeats its late writes | | 6.8, 6.5, 9.4 | 3.6 | 55 |

The last line ran afterwards, and not in turn with the others. The fourth gained nothing that three runs can show, since the driver's own stalled writes hid it.
The driver does not repeat its reads, since its link is full just then. A tally of 80,000 values shrinks from 2.06 MB to 0.51 in 5 ms.

These counts are of one run each, with a file of 2.45 MB of numbers for each worker. With 512 processes on a machine that was full already, many workers were late, and the times say nothing: 14.6 s before, and 16.4 after.

| Workers | 32 | 128 | 512 |
|---|---|---|---|
| kB of terms that the driver wrote to storage: before; after | 216; 209 | 234; 209 | 457; 209 |
| How often a file was read: before; after | 1.0; 1.0 | 1.09; 1.04 | 1.79; 1.14 |
| A worker's requests to storage: before; after | 6; 6 | 6; 6 | 8; 6 |
| Its calls to the cluster: before; after | 30; 34 | 30; 42 | 44; 50 |

So workers make a few more calls than before, and more if a stage lasts long enough for the backstop. The driver also looks for results more often.

**Small remote files are read four at a time.** On the same links, three workers took 8.3 s for the front of 198 files and 3.7 s for that of 6. They now take 4.4 and 3.8.

**The driver's calls.** At a fit's end it tried to cancel every worker's call, at a round trip each. Calls begin in their order, so it now stops at the first 16 from the end that have all begun.

## The 11% that one machine had seemed to lose

[An earlier comparison](forest-batches-and-extra-trees.md#what-it-cost) found a million rows 11% slower than at 7f4b2a37. On a quiet machine, with fresh nodes and the two in turns, twelve fits each took
3.40 to 4.76 s at 7f4b2a37, with a mean of 3.96, and 3.35 to 4.50 s at 513b44c7, with a mean of 4.00. They gave one model. Every phase drifts by a tenth from minute to minute, so there is no loss to find.

A worker's 0.15 s of finding bins takes 10 ns a cell. Searching for four rows at once took 7.4 to 8.6 ns, which is 1% of that fit, and one step for all rows at a time 10.6 to 11.3. Neither was kept.
A local file costs 1.6 ms beyond its rows, most of it in PyArrow, which is 7% of a fit from 200 files on three workers.

## Found by testers

- A later driver that skipped a stage told workers that they held a tiny table's one bundle, when they held the numbers of the census's groups. It failed, and so did every later one. Only a stage that is given now counts.
- A write that had lost could land after its worker's two seconds of grace, and its file stayed. Workers and the driver now wait for up to a minute.
- On 512 real workers the trees were done 7 s before the driver had them, since it fetched four at a time and in their order. It now fetches twelve at a time, as they are reported.

## Still open

**The front is shorter on many machines, but still grows with the workers.** In [one run each](the-night-on-many-machines.md), it took 12 s for the numbers on 512 workers, where it had taken 20. For the night's table it took 33 s
on 1,000, from 51, and 69 s on 6,000, from 114. Those runs also had more storage servers. On 6,000 the mean worker waited 27 s in the backstop's sets, 15 for the driver and 16 for reads from storage.
Those reads are probably the terms: each worker's bytes no longer grow, but all ask for the same object at once. Sending terms through the nodes has not been tried.

A table that the workers cannot hold is still read three times. The survey needs each row's place and the whole table's counts, so it cannot join the census without changing every model.
