# Rounds and small calls at the release of 0.7.0

## The question

One noisy sitting had rounds of 4 and 32 KiB 12% slower than in 0.6.0. Was that a real loss? And where does each target of rounds end?

`bench/figures` took every figure on a fresh cluster, with the cache of `muster tune`, on a machine that ran nothing else. The releases took turns, 0.6.0 first. Every answer was right, and no call failed.

## There is no loss on one machine

The host withheld at most 5 core-seconds in any of these runs.

| 6,000 workers, ms | This release | 0.6.0 |
|---|---|---|
| 4 KiB: the median | 69.0, 59.9, 63.5, 64.2, 61.7 | 68.4, 63.9, 63.1, 65.1, 66.4 |
| Its p99 | 113, 97, 96, 102, 105 | 118, 125, 111, 123, 123 |
| 32 KiB: the median | 138, 130, 130, 135, 132 | 145, 127, 128, 132, 131 |
| Its p99 | 201, 216, 249, 216, 200 | 244, 221, 213, 239, 192 |

So the 12% was the host's doing. [Many machines](rounds-on-many-machines.md#against-060) say the same, less sharply.

The second sitting had a busy host. A star marks a run from which it withheld over 20 core-seconds. The manual therefore keeps the small calls of an earlier, quieter sitting of this release.

| | This release | 0.6.0 |
|---|---|---|
| 256 KiB: the median round, ms | 796\*, 648, 610 | 662, 705\*, 652 |
| `hot`, thousands a second | 456, 333\*, 347\* | 495, 322\*, 352\* |
| `spread` | 430, 280\*, 301\* | 459, 208\*, 289\* |
| One caller, ms | 1.09, 1.11, 1.29 | 0.83, 1.84, 1.59 |
| `mix`: the median, ms | 8.6, 7.1\*, 20.6\* | 7.7, 9.4, 30.2\* |
| Its p99 | 33, 33\*, 53\* | 30, 37, 70\* |

No median of three is a tenth worse. But in the one quiet pair `hot` was 8% slower, `spread` 6%, `mix` 11% and one caller 31%, just as the host was getting busy. Two earlier sittings had `hot` at 1.00 and 1.04 times 0.6.0's rate,
`spread` at 0.93 and 1.05, and one caller's time at 1.06 and 0.95.

The third sitting ran 5f406c96. The host was very busy during this release's first turn, from which it withheld 334 core-seconds in the case of the silent primary.

| Milliseconds | This release | 0.6.0 |
|---|---|---|
| The worst wait when a primary is killed | 236\*, 186, 238 | 178, 269\*, 218 |
| When it goes silent | 2,259\*, 601, 644\* | 536, 594, 527 |
| A new Python process's first result, through a wrapper of the interpreter | 287\*, 181, 185 | 177, 188, 166 |
| A level of 32 workers and 2 MiB | 102\*, 62.4, 67.6 | 67.5, 74.3, 63.7 |
| 375 workers | 21.6, 12.9, 12.0 | |
| The allreduce | 5.56, 2.36, 2.69 | |

**That sitting did not clear the silent primary.** Its median is a fifth above 0.6.0's, and its one undisturbed run 12%, though that is within the 630 ms that 0.6.0 took in an earlier sitting.
Four more alternate pairs ran on 448f21a6, on an Intel machine and with `MUSTER_AOT=off`. Release 0.6.0 took 580, 496, 500 and 540 ms, and this one 700, 458, 502 and 466. The first pair had CPU withheld.
The level is no slower than in 0.6.0, whose 61 ms came from another sitting too.

In the busy turn, a flood of small calls took rounds of 375 workers from 17.8 ms to 64, with a worst call of 108. Beside a thin and lossy link, rounds took 255 ms against 258 before, so R2 is met.

## What is given up

No further design was tried for this release's last build. [The small ones](light-rounds.md) had been used up, and the rest need new messages.

| Target | Figure | Its profile | Its roofline | Designs tried |
|---|---|---|---|---|
| R1: a p99 of 1.4 medians | 1.63 (1.51-1.70) | [Checkpoints and pauses](slowest-rounds.md#the-causes) | 1.3, for a checkpoint that is waited for | [One trip](checkpoint-trip.md), and [three more](slowest-rounds.md#what-was-tried) |
| R3: 1.3 times beside a flood | 3.6 times on a busy host, and 2.4 earlier | [Relays' cores, or the log](floods.md#floods-of-long-values) | Below | [Three options and six settings](floods.md) |
| R4: 1.5 times the floor at 256 KiB | 648 ms, or 2.0 times the 323 of another sitting | [No pass has over 7%](long-totals.md#6000-workers-of-256-kib) | The floor, which makes one pass where an exact, fingerprinted sum makes several | [Large rounds](large-rounds.md) |
| R5: a level in 40 ms | 68 ms | [Each step's time](long-totals.md#the-profile) | Below | [Four](long-totals.md#what-was-tried) |
| R6: 375 workers in 10.5 ms | 12.9 ms | [The critical path](light-rounds.md#the-problem) | 9 ms | [The table of settings](light-rounds.md#what-was-tried) |
| R7: an allreduce in 2.3 ms | 2.69 ms | Below | Below | [Three](light-rounds.md#the-allreduce) |
| B1: 1.3 times the floor on 48 machines | 1.9 times | [Phases](where-the-time-goes.md#the-table) | [The floor, and four commits](rounds-on-many-machines.md#against-060) | Those of R6, and [lost packets](lost-packets.md) |

**R3.** A flood takes whatever the nodes' threads have, so an even split would leave the other run half of them. That run keeps them about half busy by itself, so its rounds could stay near their usual time,
but only if its calls passed the flood's in every queue: at the relay, on the link, in the log and in applying. They share batches in all four. With one queue, each of a round's four commits waits for what the flood has let in.

**R5.** By [the count of copies](long-totals.md#the-copies), the bytes need 20 ms if every core is busy. Six commits in a row add 5 ms at their best. So the roofline is 25 ms, and the target is within it.
Muster is far from it since the steps do not overlap: the workers' cores are idle while the total is gathered, staged and applied, which took 21 of 67 ms in the trace. Hiding all of that would leave 46,
so the target also needs a claim without a commit of its own. Skipping every commit's wait, which breaks the promises, gave only 0.89. Both designs change the messages, and neither was built.

**R7.** A trace of 0.6.0 gave the upload 0.35 ms, encoding and travel 0.4, the commit 0.85, applying 0.1 and the replies 0.4, in a run of 2.1 ms. By arithmetic the machine needs about 0.8 ms:
0.44 for a sync, 0.25 to copy 0.7 MB twice, and 0.1 to apply. The rest is waking threads, whose cost differs by half between hosts, and polling has already removed some of it.
