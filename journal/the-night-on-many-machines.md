# The night on many machines

## The questions

1. What CPU does oneDAL need for a row and tree of the night's table, on the borrowed kind of machine? That sets the target. And what does a storage server of one core carry?
   A dozen machines answer both, and rehearse the rest.
2. Do 6,000 real worker processes get through a fit at all, and what in the driver, the executor or the front grows with their number? They need more memory than one machine has.
   A tenth of the table is enough, on the machines of [the rounds](rounds-on-many-machines.md).
3. With the teams' new design, does the forest of 51 million rows take a fifth of the time on 512 workers that it takes on 64, and under 120 s? Where does the night's time go on those workers?
4. Does the whole night, on 1,000 workers, bill no more for a row and tree than oneDAL uses? On 6,000 processes and 48 nodes, does a level's coordination take under 1 s,
   and does the driver keep within one core and 2 GB?

## The method

`python/bench/night.py` makes the table. It is that of the other benchmarks, but every fifth feature is text with 5 to 100,000 values as uneven as words, and every third has a tenth of gaps. Four of the texts matter to the label.
`forest_fleet.py` ran the fits from Parquet files, and `forest_report.py` printed the figures. **Storage was `blobs.py`, which keeps objects in memory,** on machines of 2 cores.
Workers ran four to a machine of 4 cores. Their processes started with the driver's clock, with nothing imported but the benchmark, and with loops compiled for x86-64-v3 as in the shipped image. Each is billed until the fit ends.
No platform launched them, so its delay is not in the figures. A thread in each looked at its stacks every 50 to 500 ms.

The machines were virtual, with AMD EPYC cores, and their network was a tunnel with a round trip of 2 to 3 ms. A machine's link usually peaked at about 330 MB/s for both directions together, and in one run at 520, and the tunnel's work counts as the machine's.
Every figure of a fit is from one run.

## Quality

These are accuracies of 32 trees of depth 20 on a million rows, for five seeds. scikit-learn got the night's text from its `TargetEncoder`, and the gaps filled.

| | Muster | scikit-learn |
|---|---|---|
| The numeric table | 0.8036 (0.8009-0.8057) | 0.8056 (0.8043-0.8087) |
| The night, with `min_samples_leaf=1000` | 0.7467 (0.7440-0.7481) | 0.7380 (0.7357-0.7409) |

## The target

oneDAL grew 4 and 20 trees on 10 million of the night's rows, from memory, on three machines of 4 cores.

| CPU seconds | 4 trees | 20 trees | Each further row and tree | Fixed |
|---|---|---|---|---|
| First machine | 273 | 902 | 3.9 µs | 116 |
| Second | 272 | 708 | 2.7 µs | 163 |
| Third | 219 | 728 | 3.2 µs | 92 |

Dividing the 20 trees' time would give 3.5 to 4.5 µs, but 500 trees would hardly feel the fixed part. So the target is the median, **3.2 µs, or 160 s on 1,000 workers.**

**The roofline is the link.** A tree draws 63% of the rows, and each is written and read once as 102 bytes. That is 129 bytes for a row and tree, or 1.6 µs at a quarter of a link's peak.
A worker's own CPU was 1.7 µs in the whole night, and with the tunnel's its machine's was 2.3.

## The first sitting

This was 6b6b9984, in which workers take chores from queues, on 512 workers with 9 nodes and 100 storage servers.

- **The forest of 51 million rows took 96 s,** where the teams in lockstep [took 168](forests-on-many-machines.md). It was the same model in every node.
- **A shortened night** of 96 trees was stopped after 118 s, when about 77 had been grown. Its front took 29.5 s, in which a worker worked for 5.3. Growing took about 5 µs for a row and tree.
- **Neither cores nor links were full.** Workers' machines were 38% busy, and their links carried 125 MB/s on average. All trees went through their steps together, so for 18 s of every 45 all counted, and nothing travelled.
- **A chore of counting** was 84 ms of arithmetic and 123 ms of four calls in series. The nine nodes' links were at their peaks meanwhile.
- **A move** took 2.7 s at the median, but its step waited 10.5 s for the longest. The slow ones were spread over nearly all machines.

### What broke with 6,000 processes

They ran on a quarter of the table, 17 to a core, with 48 nodes. All had joined within 12 s, and the driver used a twentieth of a core. Three tries did not get past the front, and cost about 65 core-hours. Each time the benchmark was at fault.

1. One machine had missed an update, and the run rightly refused its workers' older module.
2. Each of 2,136 workers fetched the same 7.5 MB of vocabularies, all from one of my servers, which took a minute. A real object store would spread that, so the driver's objects are now striped over all servers.
3. One server then stood still with both cores busy. Thousands of its threads each woke every 5 ms to ask for the interpreter's lock. On one machine, 9,000 connections were not even served once in 40 s, and with a longer interval each burst took 3 to 4 s.
   I could have found that there first.

## The second sitting

This was 3fcfb8c5a. Its tops run ahead of its moves, it has two lanes for counting, it codes moved rows, and it repeats slow chores. The storage client now sent a write's chunks four at a time.
The hosts were busier than in the first sitting, and with 425 machines the tunnels delay a first packet after half a minute of silence. So the two sittings do not say what each change gained.

### 51 million rows: 90 s on 512 workers, but only 3.0 times as fast as on 64

Both gave the model that the teams in lockstep gave, with a score of 0.8433. The 64 workers went from 673 s to 269, and the 512 from 168 to 90, so the ratio fell from 4.0 although both gained.

- **The 64 are near their cores' limit.** A worker used 163 s of CPU, and its machine was 78% busy. They billed 2.6 µs for a row and tree.
- **The 512 are not.** A worker used 25 s, and its machine was 39% busy. The front took 20 s, hardly less than the 25 of 64 workers. Loading and the first tops took 10, and the last 20 had at most half of the lanes at work.
- A fifth of 269 s is 54. Growing alone took 69, where an eighth of the smaller run's would be 30. The 64 had a storage server for every 2.7 workers, and the 512 one for every 5.1, which favours the 64.
- The first sitting's code took 96 s on 512 workers. One run on each of two sets of machines cannot tell that from 90.

### The night: 304 s, or 6.1 µs, which misses the target by 1.9 times

| Seconds | What happened |
|---|---|
| 0 to 51 | The front: 35 for reading and the categories, 8 for the survey and 7 for binning. A worker worked for about 5, and waited 32 for others' tasks. |
| 51 to 70 | Loading the shares, and the first tops. Few rows travelled. |
| 70 to 250 | Moves and packs, with all tops done by 155. Nearly every worker had a write and a read under way all the time. |
| 250 to 283 | The last trees, with ever fewer workers. |
| 283 to 304 | `fit` returned at about 286. **Closing the run then waited 18 s for a few workers' moves that had been done again elsewhere.** A platform would have let the other workers go. |

- **Storage set the pace, and probably its slowest servers.** The servers carried 205 MB/s each, and workers' machines about 125, where their peaks were 370 and 390. The median move took 3.1 s, but a fifth took over 10 s, and those
  were 59% of the moves' time. Every worker's machine had some. Each write is spread over about 15 of the 150 servers, and five of those were busy or withheld for 84 to 93% of the time. Requests were not timed by server, so that is not proved.
- **Workers' machines were 38% busy.** A worker used 87 s of CPU, which is 1.7 µs for a row and tree. Coding and decoding rows took a fifth of its arithmetic, and all writes came to 93 bytes for a drawn row, against 102 without codes.
- **The nodes are not the limit.** They were 31% busy, and a level's coordination took 0.22 s, against 1.09 in the first sitting.
- **Storage nearly ran out.** Eight batches move for each of 21 holders, which is about 1 TB, and a server was down to 0.3 GiB.
- **The progress line said "0 of 500 trees" until 137 s,** when about 200 had been grown, since the driver takes them in order. At 172 s it foresaw 575 more, where 111 were left.

Even with no front and no tail, the steady part is 3.6 µs. So the target needs all of these: a front near its 5 s of work, storage that is as fast at its worst as at its median, and a shorter end. Or else fewer bytes.

### 6,000 processes

They were forked from one process for each machine, and had a `worker_memory` of 384 MiB, 3,616 files, and an allocator that returns memory at once. The fit took 208 s, and its 32 trees equal the first 32 of the night's, though the files, the memory and the layout all differed.

- **The front took 114 s, in which a worker computed for under one.** It waited 63 s for others' tasks, and 33 s for the stages' terms. Those grow with the number of bundles, and every worker fetches all of them, so their bytes grow
  with the square of the workers. The plan of the trees cost another 11 s. My servers had to take on 6,000 connections each meanwhile, which may be much of that time.
- **A level's coordination** took 0.91 s at the median, 1.98 at p90 and 22 at most. The last chore of a level began after 0.95 s, and the totals came 0.19 s after its end.
  The longest probably are the first levels, which wait for workers that are still loading their shares. Seven processes shared a core, and the nodes were 30% busy.
- **Packs took 15 s each,** since each reads a range from all 250 shares. That made most of 3.7 million requests, which an object store would bill and limit.
- The driver used 39 s of CPU and 895 MiB. Submitting the 6,000 calls took it about 12 s.

That sitting cost 739 core-hours with the rounds', of which 140 went in starting the last 425 machines and copying files to them.

## The third sitting

### Its questions

One machine shows that [repeating late requests](forest-chores.md) hides stalls that are made up. It cannot say whether real ones are like those, or what else grows with the workers.

1. Are some storage servers much slower than others? Time requests by server before each fit, and leave the slowest out, as an object store would.
2. With storage in the same proportion, do 512 workers take a fifth of the time of 64? The 64 come first, and rehearse the rest.
3. Does the night on 1,000 workers bill 3.2 µs for a row and tree, with the shorter front and enough storage?
4. If the budget lasts: does the front still grow with the workers, up to 6,000?

### How it went

The machines were one set, which grew from 47 to 351 and then to 500, the most that could be had. So the night got 210 storage servers, where I had planned 300. [The manual](../docs/scale.md) has the figures.
Before each fit, the workers' machines wrote and read 8 MiB at all servers for 8 s, and then connected to each again, so that no tunnel was idle.

**Some servers are far slower.** Among 225, the median one took 0.24 s for that, the fifteenth slowest 0.67, and the slowest three 2.4 to 4.5. The slowest 3 to 11% were left out of each fit.
That, more servers, the new front and [the changes to the chores](forest-chores.md#late-transfers-and-what-followed) came together, so the gains below are not those of the code alone.

| Fit | Build | Before | Now | Model |
|---|---|---|---|---|
| 51 million rows on 64 | b6258145: pieces, repeats and second lanes | 269 | 250 | 1550dabb |
| On 512 | With codes only on a full link, more tops, and shares by column | 90 | 56.7 | 1550dabb |
| On 512 again | cfbceea7 | | 57.4 | 1550dabb |
| The night on 1,000 | As the second line, and the driver fetched twelve trees at once | 304 | 209 | 168e2b03; its first 32 trees f7a76bae |
| Its first 32 trees on 6,000 | ea4e612b | 208 | 161 | f7a76bae |

The 64 were to run again on the last build, beside the 512. That run never passed the benchmark's own barrier before the fit. I saw that only when the budget was used up, and did not find out why.

### 512 workers against 64: 4.4 times as fast at best, where the target is 5

The 64 ran a build that used more CPU, and CPU is their limit, so the ratio on one build is probably lower.

| Seconds | What the 512 did |
|---|---|
| 0 to 12 | The front, in which a worker works for under 3 |
| 12 to 21 | Loading the shares, and the first tops. Ten levels follow each other, and no row can move before. Machines were under a third busy. |
| 21 to 45 | All kinds of chores. Machines were 52 to 81% busy, and their links carried 190 to 300 MB/s. |
| 45 to 52 | The last packs. A step's longest pack takes 5.7 s, and its median one 1.9. |
| 52 to 57 | The last trees reach the driver, which clears up and closes the run. |

A step's longest move took 4.0 s, where it had taken 14. In the first run the driver fell 7 s behind, as it fetched trees in their order. Mending that did not show in the second, whose tops were slower: its nodes' hosts withheld up to half their time.

**The roofline.** A worker uses 17 s of CPU, and its machine's tunnel about 6 more for it. It carries 1.9 GB, which is 15 s at a quarter of its link's peak. So the middle part is at the cores' limit, and that part does scale with the workers.
The other 33 s hardly shrink with more workers. A fifth of 250 s would allow them 26, and a fifth of a faster 64 less. Every saving of CPU makes this ratio worse, and I took those savings all the same.

### The night: 209 s, or 4.2 µs, which misses the target by 1.3 times

| Seconds | What happened |
|---|---|
| 0 to 33 | The front: 24 for reading and the categories, 6 for the survey and 3 for binning |
| 33 to 57 | Loading the shares took 12 s, and the first 126 tops another 12, since they grow in step. |
| 57 to 195 | Moves and packs, with all tops done by 110 |
| 195 to 209 | The last packs, and closing, which took under 2 s |

- **Storage still set the pace.** The servers carried 160 to 320 MB/s each. A move waited five times as long for its writes as it computed, and workers' machines were 46% busy.
- **The trees went in waves.** All 168 batches moved, then all were read, and then many captains deleted files while they held their permits. From 110 to 130 s, most lanes had no chore.
- **Repeats added to the load.** Even uncoded, the drawn rows are 3,290 GB, but 3,740 were written. When all requests slow down at once, the median of the last ones makes most seem late.
- **Workers passed their memory,** with 1,888 MiB at the median and 2,197 at most. Since then, a worker with a large share makes only one move and one pack at a time. That has not been run at this size.

**The roofline.** A worker used 69 s of CPU, which is 1.4 µs for a row and tree. Uncoded, it must carry 6.9 GB with its share, which is 92 s or 1.8 µs at 75 MB/s. These servers, at 250 MB/s each, need 130 s for all workers' bytes.
With this start and end of 71 s, the target leaves 89 s for the middle. So it needs half as many servers again with workers' links always full, or else a start of half the length.

### 6,000 processes: 161 s

- **The front still grows with the workers:** it took 69 s, against 33 on 1,000 and 114 before. The mean worker waited 33 s for others' tasks, 15 for the driver, and 16 for small reads, most of them probably the stages' terms. Reading the plan took 7 more.
- **A level's coordination** took 0.92 s at the median, 2.1 at p90 and 3.7 at most, where the worst had been 22. A count is 50 ms, and the last of a level's 250 began after 1.0 s.
  The nodes were half busy, a tenth of them had over 40% of their time withheld, and seven workers shared a core. Its roofline is four calls in series, or some tens of milliseconds on idle machines.
- **Packs took 8.5 s each,** and made most of 4.3 million reads. With 384 MiB, a share cannot be larger, so there are 250, and 15,000 packs. The default memory would give 128 shares and a fifth of the packs. That was not run.

## What to try next

1. Let a captain give up its permit before it deletes, and stagger the first trees, so that they do not go in waves.
2. Allow repeats only for a small share of all requests.
3. Let each worker bin the rows that will be its share, or overlap the loading with the front.
4. Try a real object store before tuning the moves further.

## What was not measured

A real object store, launched workers, deaths, and a billion rows. Only the fit on 512 workers was repeated. The third sitting cost 747 core-hours, of which about half went in adding machines and in getting commands and files to them.
