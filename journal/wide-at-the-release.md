# Every feature's speed at the release of 0.7.0

## The question

Has any feature become slower than in 0.6.0 by more than noise? Yes: seven rows of 115 have. Two are a known cost of compiling more loops. Five are forests by whole trees, and their cause is not known.

## The method

The probe `wide.py`, which is kept outside this repository, times each feature through its interface and checks the answers. All 37 of its ordinary cases ran, and none of its large ones.
Release 0.6.0 (6ea61fd4) and 413674b3 took turns, three times each, 0.6.0 first, with `--runs 1` and `MUSTER_AOT=off`. The machine had 32 cores and ran nothing else, and its host withheld at most 7 core-seconds in a run.

The cases were dealt to ten sets of three cores, which ran side by side. Each set had its own three nodes, three workers and driver. `--systems Muster` left out the peers of most forests and runs.
Every figure is a cost, and a ratio is this release's median over 0.6.0's. For idle servers the cost is their CPU.

Three things limit what the figures show.

- The sets share a disk and memory, and 0.6.0's slow forests load those for longer. The rows that a case compares Muster with, nearly all of them other programs, had a median ratio of 0.91. So the method favours this release by about a tenth, and could hide a loss of that size.
- With three runs on each side, one row in twenty has all its new runs above all its old ones by chance.
- Without its peers, a forest's score is checked only against Muster's other ways to grow it. So the two releases' scores were compared too. None fell by more than 0.005.

## The counts

No case failed, and no answer was wrong.

| By medians | Rows | Ranges apart | Ranges overlap |
|---|---|---|---|
| Better by more than a tenth | 64 | 41 | 23 |
| The same | 36 | 8, of which 2 are higher | 28 |
| Worse by more than a tenth | 15 | 7 | 8 |

Forests by levels took 0.02 to 0.63 times as long when their loops were compiled already, and `map` of empty calls 0.03 times. The probe's tables in memory are small enough that a run with local workers now grows their levels in the driver.

## Rows that are worse beyond their ranges

| Row | 0.6.0 | This release | Ratio |
|---|---|---|---|
| A new worker's first stump by levels, with an empty Numba cache, s | 2.30-2.51 | 8.62-9.68 | 3.71 |
| Levels on launched workers with an empty Numba cache, 60,000 rows, s | 6.10-6.93 | 14.8-15.9 | 2.44 |
| Whole trees with local workers, 2,000 rows, s | 0.392-0.483 | 0.591-0.650 | 1.51 |
| Whole trees on launched workers, 30,000 rows of 100 classes, s | 5.89-6.45 | 6.74-7.79 | 1.25 |
| The same, 10,000 rows of 2,000 features | 6.22-6.41 | 7.16-7.95 | 1.19 |
| The same, 2,000 rows | 2.26-2.40 | 2.65-2.83 | 1.18 |
| The same, 100,000 rows at depth 12 | 8.42-9.06 | 9.58-10.6 | 1.16 |
| The private memory of a run's worker, MiB | 21.8 | 22.9 | 1.05 |

The memory of a worker in a task is the other row that is apart and higher. It is 16.7 MiB in both releases, and differs only in later digits.

### An empty Numba cache

The new engine has far more compiled code. [Its entry](depth-first-forests.md) gave about ten seconds to compile it, against four for the old loops, and [the new parameters](forest-parameters.md) added to that.
Each worker whose cache is empty pays for it once. [The image](launching.md) has the loops compiled, and with a full cache the same two rows have ratios of 0.65 and 0.63.
Workers do not share what they have compiled. So someone who launches short-lived workers without filling `NUMBA_CACHE_DIR` loses six to nine seconds on each, compared with 0.6.0.

### Whole trees

**The cause is not known.** It is unlikely to be chance, since the other three rows of whole trees lean the same way, with ratios of 1.06, 1.10 and 1.16 and ranges that overlap. The loss is about 0.2 s for the smallest forest, and 0.4 to 1.8 s on launched workers.

Two suspects were timed afterwards, in one process with no run, on a busy machine, three times in turn.

| CPU seconds | 0.6.0 | This release | Verdict |
|---|---|---|---|
| 100 trees on 2,000 rows, twice in each process | 0.56-0.60 | 0.53-0.61 | Growing such trees is no slower. |
| Importing the forest's modules, after scikit-learn | 0.011-0.012 | 0.037-0.042 | That is too little. Neither release loads Numba for whole trees. |

So the time probably goes in the run or the nodes. Two guesses come from reading the code, and neither was tested.

- The probe warms up with two forests by levels. In 0.6.0 those go through the nodes, and now they grow in the driver. So this release's nodes meet the whole trees with less compiled, and their compilers then share the three cores. That would be the probe's doing.
- Calls now travel by [another path](executor-batches.md), which might start or end a few long calls less evenly. Opening a run and getting one result is not slower, though: its ratios are 0.93, and 0.85 on launched workers.

Timing these rows with the nodes on cores of their own would tell the two apart.

Two shapes were then timed again on three cores of an otherwise quiet machine, in three alternate pairs. On launched workers the gap did not repeat: 2,000 rows took 1.9-2.6 s before and 2.0-2.2 now, and 100 classes 4.7-5.2 and 4.6-5.5.
The local fit of 2,000 rows was still about 0.1 s slower, at 0.32-0.45 s against 0.44-0.55. Its cause is not known.

### A run's worker

Its 1.1 MiB were not traced. In another sitting the worker and its two companion processes had 10 threads and 34 descriptors, where 0.6.0's had 8 and 23. [Wills](wills.md#what-it-costs) are one new user of connections.

## Rows that are worse within their ranges

Three runs cannot tell these from noise. The first is one call of a few milliseconds.

| Row | 0.6.0 | This release | Ratio |
|---|---|---|---|
| `all` of a map of 1,000 numbers, µs a key | 2.72-8.34 | 3.31-10.6 | 2.50 |
| `muster status`, ms | 678-937 | 905-1,020 | 1.26 |
| Reading 64 MiB of counts, ms | 17.7-19.0 | 16.9-23.4 | 1.20 |
| `all` of 20,000 keys of 64 counts, µs a key | 7.14-9.85 | 6.88-9.12 | 1.19 |
| `merge_all` of 1,000 such keys | 51.0-87.2 | 49.1-70.2 | 1.17 |
| The Redis port's GET from 50 clients, µs | 41.4-48.0 | 46.4-54.6 | 1.16 |
| Whole trees on launched workers, 100,000 rows with no limit of depth, s | 11.2-11.7 | 11.4-13.3 | 1.16 |
| `merge_all` of 20,000 keys of 64 counts, µs a key | 19.4-33.3 | 20.4-30.4 | 1.13 |
