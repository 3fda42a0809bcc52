# Forests that grow depth first on a table that fits one worker

## The problem

By levels, every open node sent a whole histogram from every shard, and the driver made a call for each worker in each pass. A million rows of 100 features
took 84 to 116 s for 32 trees of depth 20, a deep regression took twenty times scikit-learn's time, and 200 files took four to ten times as long as six.
Yet those million rows are 100 MB as bins, so no histogram needs to leave its worker.

One silent loss was left too. Codes whose effect shows only beside another feature scored an R² of 0.13, where exact trees had 0.89.

## What it takes now

A quiet machine with 32 virtual cores of an AMD EPYC, three alternating runs, by `python/bench/forest.py`. The times include opening the run and starting
the workers. The loops were compiled already. Release 0.6.0 was not run again, so its figures above come from another machine.

The million rows, from eight Parquet files, with three nodes and eight workers on eight cores, took **6.2 to 7.3 s**:

| Starting workers and checking the files | The survey, and loading Numba | Edges | Binning | Loading the table, growing, and making scikit-learn's trees |
|---|---|---|---|---|
| 1.2-1.3 | 0.9-1.3 | 0.2-0.4 | 0.6 | 3.0-3.8 |

Over five seeds such forests scored 0.803, where an earlier measurement of scikit-learn on the same rows has 0.805.
In a second sitting, in turns, Muster took 6.6 to 7.9 s and oneDAL 20.1 to 21.4 s from memory, scoring 0.800. That is **2.6 to 3.2 times as fast, where the target is four.**
Half the time goes before the first tree, much of it on starting Python and importing PyArrow and Numba.

The same fit took 11.0 to 12.7 s on launched workers with no `storage=`, where 2.5 GB crossed the network in place of 21 MB.

With three workers or threads on three cores, and the nodes on others. The rows are in memory, so Muster's driver grows these on its threads.

| Rows, features, trees and depth | Muster, s | scikit-learn, s | Scores |
|---|---|---|---|
| 2,000 × 28, 100 of 12, in a process that has yet to import Numba | 0.84-1.03 | 0.29-0.35 | 0.745, 0.750 |
| 2,000 × 28, 1,000 of 12 | 0.74-1.18 | 2.9-3.2 | 0.760, 0.753 |
| 100,000 × 28, 32 of 12 | 0.69-0.75 | 4.8-5.3 | 0.797, 0.799 |
| The same with no limit | 0.77-0.93 | 6.0-6.4 | 0.800, 0.797 |
| 10,000 × 2,000, 32 of 12 | 1.7-2.0 | 3.5-3.7 | 0.583, 0.591 |
| 30,000 × 2,000, 32 with no limit | 3.0-3.6 | 19-21 | 0.596, 0.604 |
| 30,000 × 28 with 100 classes, 32 of 12 | 0.78-0.91 | 2.6-2.9 | 0.894, 0.889 |
| The same with no limit | 1.1-1.2 | 3.4-3.6 | 0.909, 0.910 |
| A regression of 40,000 × 28, 32 of 12 | 0.75-0.78 | 7.6-8.0 | 0.533, 0.531 |
| A regression of 20,000 × 28, 16 with no limit | 0.57-0.60 | 2.2-2.3 | 0.491, 0.490 |

The wide tables' scores move by 0.008 from seed to seed, and over six seeds the first had 0.589 against 0.593.
 400,000 rows took 2.7 to 3.4 s from 6 files and 3.3 s from 200, and gave the same model.

## The loop

For each node it copies the tried columns' bins into one small array, and then for each column counts, lists the filled bins, scans them and clears them.
A byte marks each filled bin, and one vector instruction turns 64 marks into bits. Setting bits directly would chain every row to the last through four words.
One compiled loop serves every forest, so a cache that any small fit has filled is complete.

The roofline, for a drawn row and a level with ten columns tried, on a core that makes two loads and one store in a cycle:

| Step | Cycles | Cache lines from memory |
|---|---|---|
| Copying ten bins | 15 | In the first five levels 0.25 to 4, read in order from the copy by columns. In the next four 2.5, at random. Then none. |
| Counting them, with two stores each | 20 | |
| The node's sums, and parting its rows | 8 | |
| Listing, scanning and clearing, at 7.5 for a filled bin, of which the division takes 4 | Nothing at the top, about 50 in the last eight levels | |
| The mean over 20 levels | 63 | 0.9 |

That is 21 ns at 3 GHz, or 28 if ten misses of 80 ns are in flight and nothing overlaps them. These machines have no counters of cycles or misses, so the table
is arithmetic, and only times were measured.

Each trick was taken out by itself. These are ms for one tree in three rounds, with all variants running at once on cores of their own at 2.4 GHz. The third round was the quietest.
Its 516 ms are 43 ns for a row and level, where the roofline at that clock is 26 to 33. The first five levels take 13 ms each, the next eight about 23, and the last seven 37.

| Variant | The million rows | The regression of 20,000 rows |
|---|---|---|
| The whole loop | 749, 727, 516 | 68, 52, 43 |
| Looking at all 256 marks one by one | 881, 661, 685 | 139, 110, 107 |
| Reading only by columns | 1,106, 1,300, 856 | 43, 62, 42 |
| No copy by columns | 815, 887, 720 | 49, 67, 41 |
| No fetching ahead | 653, 825, 554 | 47, 60, 41 |
| No scan of its own for two sums to a bin | 730, 741, 518 | 62, 66, 42 |
| With Numba's counting of references | 627, 750, 538 | 55, 75, 45 |

The last three gained nothing that stands out from the noise. Nor did other sizes of tiles, or changing to rows at an 8th or a 128th of the table.

A profile of oneDAL's forest of two such trees had 39% of its time in sorting and binning the columns, 32% in one routine of its tree builder, and 6% in its scan for a split.

## Around the loop

These were measured on a busy machine, once each, so only large factors count.

| Step | Before | After | How |
|---|---|---|---|
| A feature's edges, from 100,000 rows | 50 ms | 10 ms | One sort of keys, and compiled passes over the sorted rows |
| Edges of 2,000 features, on threads | 7.8 s | 0.8 s, on the quiet machine | The first port kept about 70 small calls of NumPy for each feature, and the threads fought for the interpreter's lock |
| Finding a cell's bin | 43 ns | 10 ns | A wrong guess: searching all rows a step at a time was meant to use vectors. Eight unrolled steps for each row won |

The driver now loads Numba, which costs it 0.5 s, hidden behind the survey if the rows are in files. Having workers choose the edges would have sent the sample
out again. Compiling everything takes about ten seconds, where the old loops took four.

## Codes

No test of one feature can see codes that matter only beside another. So every feature that could be a code gets a bin for each value: one whose values are whole, or a fifth
of whose values repeat in the sample. Its column takes two bytes, and a second level of marks finds its filled bins. A continuous feature gets the same if neighbouring rows
of a bin deviate alike from its mean. That one pass replaced two costlier tests.

How far levels fall short of scikit-learn, on `tests/hard_tables.py`, over ten seeds:

| Table | Mean | Deviation |
|---|---|---|
| 1,000 codes whose effect changes sign with another feature, which fell short by 0.76 | 0.002 | 0.000 |
| The same, divided by 7 | 0.002 | 0.000 |
| Codes that matter in 1% of the rows | 0.007 | 0.021 |
| 1,000 codes | 0.003 | 0.000 |
| Classes by 1,000 codes | -0.223 | 0.035 |

The other tables of [the bins' entry](bins.md) stayed within their noise. The last row's lead came from the further columns among which a code's edges were dealt,
since nodes then tried the code more often. A wide column keeps as many entries in the draw, so that no such model gets worse. The dealing itself stays for tables
that do not fit a worker, which cannot afford wide histograms on the wire.

## One model

`loops/nodes.py` has the path's key, the draw of columns, the test of purity, the merit and the order of ties. The sharded loop was moved onto it, and a test grows 60 drawn
forests both ways and compares every node.

A file used to salt its rows' tickets. Tickets from contents alone would draw equal rows together. So a survey returns its rows' hashes, the driver numbers equal rows
through the whole table, and only the calls that hold a copy of an earlier call's row are made again. That is nine bytes for each row in the driver, which the bound on the table limits to 90 MB.
Files and memory now give the same model. The total weight is rounded to twelve digits, since weights that add up to 1 lie on the boundary between two scales.

## At the release

On AMD EPYC cores, Muster was 4.0 to 4.8 times as fast as oneDAL on 8 cores, in the sittings in which the two took turns. Its last figures there were 6.6, 4.6, 3.7 and 3.5 s on 4, 8, 16 and 32 cores, and oneDAL's earlier ones 32.3, 20.7, 11.6 and 9.1.

The release itself was timed beside oneDAL 2025.11 on Intel Xeon cores, where both are quicker and oneDAL gains more. Three pairs on 8 cores took 3.90 and 12.93 s, 3.23 and 10.45, and 3.56 and 12.61. That is 3.2 to 3.5 times, so **the target is missed there, and given up.**
On 4 cores the ratios were 3.8 to 4.3, and on 16 they were 2.9 to 3.3.

In the median fit on 8 cores, opening the run and listing took 0.28 s, reading 0.72, the survey 0.29, edges and binning 0.27, and the trees 1.88. Four times would be 3.15 s. The trees alone are 6.7 times as fast as oneDAL,
and their loop is within 1.3 to 1.7 times of [its roofline](#the-loop). The other half is work that oneDAL is spared, since it has the rows in memory. [The front](forest-front.md) has what was tried there.

## What is not done

The first two have since been done, by [stages](forest-stages.md). [Teams](forest-teams.md) have replaced the sharded loop.

- Surveying and binning are ordinary calls, of several files each, and only the trees are tasks of one long call. A file is read three times, and a large one is not split among workers.
- A launched run's bins pass through the driver, and its trees through the cluster even if it has `storage=`. A run does not yet check at its start that they will fit.
- `growth="auto"` changes at the same size as before.
