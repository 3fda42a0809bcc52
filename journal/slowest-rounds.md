# What the slowest rounds wait for

## The problem

With 6,000 workers of 4 KiB, the p99 of a round was 1.7 to 1.8 times the median after [checkpoints had lost their second trip](checkpoint-trip.md). The aim is 1.4, and **it is still missed.**

A scratch build put each round beside the nodes' and the generator's pauses, the steps of snapshots, log rolls, the longest sync, and the compilers' CPU.
Three nodes had four cores each, and the workers 16 others. Each row is one run of 135 to 190 rounds, after 8 s of warming unless it says otherwise.

| Run | Median, ms | p99 over it | A round with a checkpoint | The other rounds' p99 | A node's usual pause, ms |
|---|---|---|---|---|---|
| The first on its machine | 67 | 1.86 | 1.43 | 1.52 | not noted |
| The same on another | 60 | 2.06 | 1.51 | 1.51 | 12 |
| On memory that an earlier run had used | 63 | 1.57 | 1.48 | 1.39 | 6 |
| The same after 30 s of warming | 65 | 1.65 | 1.56 | 1.28 | not noted |
| The same with `AlwaysPreTouch` | 58 | 1.47 | 1.42 | 1.27 | 4 |

## The causes

| Suspect | Finding |
|---|---|
| **Checkpoints** | They come in one round of twenty, which is among the slowest in every run. So they set the p99 by themselves. |
| **The collector** | Most other slow rounds have pauses, of up to 50 ms over three nodes. A pause copies about 7 MB. It is long where the virtual machine's host has yet to supply that memory. |
| Log rolls | One takes 3 to 9 ms, and about a quarter of all rounds have one on some node. |
| Snapshots | They take 6 or 7 ms of the three node threads in an average round, and about 12 in slow ones. |
| The compiler | It ran in slow and quick rounds alike. It may be why the first checkpoints were the slowest. |

A checkpoint adds about 30 ms. The relays are the round's bottleneck for its first 48, and the checkpoint gives each worker a third trip through them, which stretches that to 83.
Reading 6,000 more requests and writing their replies should take nine relays about 17 ms, so **no checkpoint that the program waits for can cost less than about 1.3.**
The rest is applying the stores and raising the floors, on the same cores. The profile of the difference is flat: sockets have a fifth of it, and checking eras a tenth.

## What was tried

| Design | Result | Kept |
|---|---|---|
| Later calls do not wait for a checkpoint, and neither does the program | A round with a checkpoint took 1.23 in both runs, against 1.51 and 1.42. The p99 was 1.51 and 1.50, against 2.06 and 1.47, since pauses still fall into such rounds. | No |
| `MaxTenuringThreshold=4`, so that records die young | As the first run on a machine, it had a p99 of 1.80 and pauses of up to 32 ms. At 256 KiB the pauses came to 444 ms against 341. | No |
| `AlwaysPreTouch` | It is the last row above, and most of its gain may be that of used memory. | No |

The first design would change what a named client promises about its order, and only programs that never wait for `checkpointAsync` would gain. Checkpoints cost the whole run under 3%.
Touching the heap first costs every node its first 2 GiB at the start, and a heap that grows would be touched within a pause.

**A wrong guess:** touching the heap first and later tenuring both seemed to cut the pauses to a third or a half. But they had run after the baseline, on memory which that had made the host supply.
With the order reversed, the baseline had the short pauses. So whatever runs first on a fresh virtual machine is slower, and comparisons of the collector must alternate.
