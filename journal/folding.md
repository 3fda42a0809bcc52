# Folding merges

Folding is a clear win for large histograms and is the next step for round time. It is not in the product, because it has
not been through the simulator or the fault suite.

## The problem

Every merge is logged as it came, sent to two backups, written three times and added three times. In a round, 6,000
workers make 12,000 merges into 256 maps, which are drawn by Zipf. With 64 KiB histograms the nodes write about 10 KB of
log for each call, and spend five times the CPU that they do with 4 KiB.

## The options

Commit `91e0bd5`, reverted by the next, has all three.

- **Packed**, which is the product: a client packs a vector to 1, 2, 4 or 8 bytes an element, and it is logged so.
- **Unpacked** (`-Dmuster.trial.unpacked=true`): always 8 bytes an element, in calls and results.
- **Folded** (`-Dmuster.trial.fold=true` on the nodes): the primary sums a batch's merges to one key, and logs the total
  with each call's header, return address and fingerprint, so each still gets its own record. If a member has a record
  already or comes twice, or the total is refused, nothing is applied and every member is told to come again. Retries are
  never folded, so each then gets its own result or error. Only vectors of unsigned bytes are folded: their partial sums
  only rise, so a total that fits proves that no member would have overflowed.

## Figures

The machine, the method and the base are those of [direct connections](direct-connections.md), whose relayed runs are the
packed ones here. Runs are in order. CPU is in µs per call, and log bytes are what the three log threads wrote per call.
No run had a failed call or a wrong answer.

| Workload | Measure | Packed | Folded | Unpacked |
|---|---|---|---|---|
| `round`, 4 KiB | median round, ms | 525, 327, 328, 304, 305 | 507, 301, 422, 291, 340 | 834, 793, 988 |
| | nodes' CPU | 56, 42, 45, 44, 43 | 50, 40, 46, 41, 48 | 75, 119, 126 |
| | load's CPU | 33, 31, 34, 36, 30 | 28, 33, 32, 30, 36 | 41, 59, 81 |
| | log bytes | 882-1,038 | 484-711 | 5,005-5,974 |
| `round`, 64 KiB | median round, ms | 2,122, 1,306, 1,212, 1,328, 1,697 | 1,588, 1,190, 1,172, 1,132, 755 | 6,537, 6,799, 5,906 |
| | thousands of calls/s | 13, 22, 16, 16, 17 | 19, 29, 25, 31, 32 | |
| | nodes' CPU | 257, 165, 232, 241, 234 | 134, 114, 120, 120, 109 | |
| | of that, node threads | 92, 76, 88, 95, 79 | 59, 52, 56, 57, 52 | |
| | of that, log threads | 76, 35, 66, 59, 67 | 23, 15, 19, 17, 14 | |
| | load's CPU | 128, 101, 131, 111, 97 | 103, 79, 106, 94, 85 | |
| | log bytes | 10,072-11,950 | 4,138-5,359 | |
| `mix --rate 60000 --objects 300000` | p50, ms | 3,103, 2.4, 206 | 3,949, 2.7, 5.4 | 3.5, 3.2, 2.6 |
| | p99, ms | 3,553, 37, 551 | 4,952, 112, 76 | 51, 90, 41 |
| | nodes' CPU | 76, 64, 52 | 83, 64, 66 | 69, 70, 68 |
| | log bytes | 185-275 | 395-403 | 370-377 |
| `churn --rate 500` | p50, ms | 1.4, 1.2, 1.4 | 1.3, 1.1, 1.6 | 1.1, 1.1, 1.2 |
| | nodes' CPU | 242, 282, 240 | 264, 266, 281 | 283, 277, 277 |
| | log bytes | 291-387 | 544-592 | 297-308 |

An unpacked 64 KiB round outlasts the 4 s window, so it has no figures per call. The folded nodes wrote more log in `mix`
and `churn`, although `churn` makes no merges. Both ran after the rounds on the same cluster; the cause was not found.

The trial was then moved onto a primary that cuts batches into small entries, which is the form it has in its commit, and
the rounds were run again:

| Workload | Measure | Packed | Folded |
|---|---|---|---|
| `round`, 4 KiB | median round, ms | 336, 567, 587 | 298, 504, 464 |
| | nodes' CPU | 46, 54, 54 | 40, 54, 44 |
| `round`, 64 KiB | median round, ms | 1,406, 1,866, 2,041 | 687, 1,179, 904 |
| | nodes' CPU | 165, 232, 210 | 98, 122, 113 |

## The choice

Packing stays: without it a round takes 2.5 times as long at 4 KiB, and five times at 64 KiB.

At 64 KiB folding halves the nodes' CPU and the log, and its median round was 12% shorter in the first series and 52% in
the second. At 4 KiB it saves two fifths of the log, but the time is within the noise: 4% longer, then 18% shorter. `mix`
and `churn` gain nothing. Before it can be kept:

- The simulator must cover it. Only four unit tests reach a refused fold, and no run had a failover.
- A malformed call or fold from a peer must be skipped, as it is elsewhere. In the trial it throws.
- A batch's folds all go into its first entry, and should be cut like other calls.
- The extra log bytes in `mix` and `churn` need explaining.
