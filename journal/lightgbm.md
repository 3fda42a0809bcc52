# LightGBM over Muster

## The problem

A dozen lines of ctypes ran LightGBM's data-parallel learner over an allreduce, and it survived the death of a rank. But a rerun needs
the results of earlier collectives, and an allreduce kept 64, which is one tree. Each collective took 5 ms.

## From where a rerun replays

| Option | Kept | Verdict |
|---|---|---|
| Every result | 114 KB a split with 28 features, so 340 MB for 100 trees | Not bounded. Not built. |
| Restart from a stored model every few trees | One stretch | Not built. LightGBM cannot save its random generators, so undisturbed runs would have to restart too, and DART and early stopping would change their meaning. |
| Only what was gathered | Measured: 30 KB for 160 leaves, with the bins | Chosen. |

A summed histogram serves only to propose a split, and the gathered proposals overwrite the rank's own. So a rerun is given zeros for
the histograms of finished iterations, and the stored proposals. Only the two winning proposals of each split are stored, so the size does not grow
with the ranks. A checkpoint falls between iterations, because a leaf's histogram is its parent's less its sibling's. The price is that a
rerun computes every tree again, and that `extra_trees` and the `cegb_` penalties, whose state depends on histograms, are refused.

Each rank keeps a CRC of its own histograms and gathers it at each checkpoint. After the last checkpoint, the allreduce's fingerprints do the same job.
LightGBM gathers C structures with their padding, so a differing allgather is not taken for a mistake.

## What went wrong

- Python ignores an exception in a call from C, and a signal can raise one before the first `try`. So training has its own thread.
- Quantized gradients passed their tests, which had 1,800 rows. On the 19,020 rows of MAGIC, accuracy fell from 0.84 with one rank to 0.37 with two or three,
  or LightGBM failed a check of its own. More quantization bins do the same to few rows, so it is probably where its sums outgrow 16 bits.
  LightGBM 4.7's sockets give the same useless models bit for bit, so comparing with them proved nothing. They are refused.
- Ranks with different numbers of features left one waiting. The first collective now compares that, and the parameters.
- `interaction_constraints` ended in `bad_alloc`. It does so over LightGBM 4.7's own sockets too, in 4 of 6 runs with one segmentation fault among them, so it is refused.

## Speed: the target of 1.5 times the sockets' time is missed

A million rows, 28 features, 40 trees of 31 leaves; 32 cores, with three nodes on four cores each. Sockets take about 3.3 ms a split with 4 ranks and
1.6 ms with 16, mostly for computing. So the target leaves 1.6 and 0.8 ms for two collectives.

| One collective of 4 Python processes, median of each of three runs | On disk | On a memory file system |
|---|---|---|
| Allgather of 444 bytes | 1.7 to 2.2 ms | 1.2 to 1.7 ms |
| Allreduce of 114 KB of doubles | 5.5 to 6.5 ms | 4.9 to 5.7 ms |

Training took 12.9 to 14.3 s against 3.4 to 4.6 with 4 ranks, and 11.1 to 13.1 against 1.7 to 2.2 with 16. That was while a primary still held totals by a timer.

The small collective alone uses up the allowance, and the sync is the lesser part of either. A profile of the nodes is flat: no method has 5%.

| Tried | Result |
|---|---|
| All ranks connect to the allreduce's primary | On a busy machine, 16 to 34% less for an allreduce of 4 ranks, and no clear gain for 16. Not kept: one node would carry every byte. |
| Caching encoded numbers and names in the client | 10% fewer bytecodes a call. Kept, though the gain in time is within the noise. |

Not built: letting every rank evaluate all features, which would save the allgather, needs LightGBM to believe in one machine at one instant
inside its constructor. Reaching the target needs histograms to bypass the log. They could, since a rank can always send one again.

## One collective for each split

That was later tried. LightGBM logs the number of its rows just before the learner reads the number of machines. A scratch build freed the network at that line, and installed it
again before the first iteration. Every rank then weighs all features, and answers its own gathering of proposals.

Four ranks had a million rows of 28 features, and three nodes four cores each. The two ways took turns, and gave the same predictions.

| Milliseconds for a split | In all | The sum | The gathering |
|---|---|---|---|
| Two collectives | 10.5, 9.7, 8.0 | 4.8, 4.4, 3.3 | 2.5, 2.5, 2.2 |
| One | 6.7, 7.9, 7.2 | 4.2, 4.8, 4.4 | 0.1 |

So **one would do, and saves about a quarter. It was not kept.** It hangs on the wording and the place of a log line, which LightGBM writes only at a verbosity that users often turn off.
And every rank must then compute each gain to the same last bit, where today one rank's word counts, so ranks on different processors could part ways. It is worth
taking up if LightGBM ever lets a caller choose which features a rank weighs.

[Polling for a lone allreduce](light-rounds.md#the-allreduce) made no difference here that these runs could show: 9.4 ms on average with it, and 9.2 without.
