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
No platform launched them, so its delay is not in the figures. A thread in each looked at its stacks every 50 ms.

The machines were virtual, with AMD EPYC cores, and their network was a tunnel with a round trip of 2 ms. A machine's link peaked at about 330 MB/s for both directions together, and the tunnel's work counts as the machine's.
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
A worker's own CPU is about 1.3 µs, and the tunnel takes about half as much again.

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
