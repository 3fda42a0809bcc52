# The call path: threads, wake-ups and the order of a turn

All figures are from one 32-core virtual machine with nothing else on it: three nodes on 4 cores each, the load on 16,
6,000 connections, 3 to 6 seconds after a short warm-up, three runs of each side in turn. Its host is shared, and equal
runs differ by 20%.

## One node thread, not a shard for each core

The plan was a few shards on each node, each with its own log and links. But a call costs a relay 15-20 µs and the
replica 0.4-2 µs, so the sockets need every core and the state needs one. We built one node thread and a relay on each
other core. That gives one sync and one packet for each peer in a turn, where four shards would give four of each, a
quarter as full. Shards were not built. The node thread is about half busy on `hot` and on `round`, once [backups apply
elsewhere](chains.md), so it is not yet the limit on four cores. It would be on sixteen.

## Cache misses in the state

On `round`, applying took 1.75 µs a call, nearly all in loads that wait for one another: table, client, name, records,
page. `Prefetcher` follows each pointer for 32 calls before it follows the next. That took it to 1.36 µs (one profile of
each, on a busy machine). With huge pages, the round went from 118-140 ms to 113-125 ms. We had expected a factor of
four; the runs are often too short to overlap much. [Applying calls](applying.md) goes on from there.

## Wake-ups

`hot` stood at 336-408,000 calls a second while the echo server did 755-941,000, and nothing was saturated. A call cost
the relays 21 µs and the load process 25 µs, against 13 and 14 for echo. With the load squeezed onto 8 cores, where its
threads never slept, the same code cost 15 and 16 µs and was faster. So the cost was in waking threads: a relay's writes
reach 16 client threads in turn, and each wakes for one reply and sleeps again.

| Variant | `hot`, thousand calls/s | `round`, median ms |
|---|---|---|
| As it was: three relays, epoll | 336, 362, 408 | 128, 130, 149 |
| Four relays | 347, 358, 398 | 118, 130, 138 |
| Four relays, io_uring (78d42e0, removed in 61a1d97) | 319, 342, 354 | 119, 128, 148 |
| Relays read after every 64 writes | 371, 443, 447 | 115, 153, 175 |
| Busy client threads nap instead of waiting | 392, 457, 467 | 108, 109, 123 |
| Both, and relays nap too: **kept** | 490, 520, 533 | 96, 106, 111 |
| The same with four relays | 450, 457, 486 | 103, 105, 106 |

The first three rows are from one sitting and the rest from another. The nap is a timer, which the plan ruled out. It
applies only above a rate that one caller cannot reach, and costs at most about 0.15 ms. io_uring, with multishot
receives into a buffer ring, saved 5-10% of the relays' time for each call and gave no more calls: the time goes in TCP,
not in entering the kernel. Its channels also lost data when moved between threads, as links to peers are.

## The order of a turn

Timers in a scratch build showed commits taking 2.3-6.9 ms while a sync took 0.4-1.5 ms. Each hop applied a whole batch
before it wrote or acknowledged anything, and a batch was 25-85 KB. Now a turn sends entries and starts the sync first,
then applies for callers, and applies as a backup last, in entries of 16 KiB.

| Variant | `hot`, thousand calls/s | `round`, median ms | `hot` on 16 connections, million calls/s |
|---|---|---|---|
| Apply first | 452, 518, 524 | 97, 99, 150 | 1.11, 1.25, 1.36 |
| Send first, two batches in flight: **kept** | 496, 511, 541 | 93, 97, 98 | 1.39, 1.69, 1.79 |
| Send first, four in flight | 500, 506, 528 | 90, 97, 99 | 1.07, 1.57, 1.80 |

The load process moved from G1 to the parallel collector in the same step, so the gain is that of both.

## Writing replies

These and the later figures are single runs of 3 s with builds on the four spare cores. With 6,000 connections taking turns,
each of the dozen objects that a Netty channel passes a write through is cold: they took a sixth of a relay's time. Replies
now wait in the batch that brought them, and go to the socket's descriptor directly unless the channel has a queue or TLS.
`hot` went from 479,000 to 555,000 calls a second, and a relay's own code from about 30% of its time to 20%.

| Also tried on `hot` | Thousand calls/s |
|---|---|
| Three relays: **kept** | 579 |
| Four relays | 535 |
| The node thread naps for 0.5 ms while its relays are behind, to share its syncs among more calls | 442 |
| Both | 457 |
| Busy client threads nap for 0.4 ms instead of 0.1 | 368, against 472 in that sitting |

These were flags in a scratch build. We had expected fewer syncs to free half a core for a fourth relay. They freed a tenth,
and left the relays waiting.

After a reply that took over 40 ms, Linux leaves its interactive mode and answers the next call with a bare acknowledgement.
One `setsockopt` after such a reply cut the packets of a round from 34,800 to 28,300, and the relays' time by 12%. The round's
length did not change here; it should matter more where packets are dear.

## A lone caller

One call wakes eight threads in a row, each from a halted virtual core. The sync takes 0.25 ms of the total.

| `solo`, p50 | ms | Nodes' CPU for a call |
|---|---|---|
| Threads sleep at once | 0.78 | 1.1 ms |
| The client is hosted on the node thread | 0.68 | 0.9 ms |
| Every thread polls for 0.7 ms before it sleeps | 0.52 | 2.6 ms |
| They poll only for a lone caller: **kept** | 0.45, 0.47 | 2.2, 2.4 ms |
| etcd, beside these | 1.24, 1.12, 0.94 | 3.5, 3.1, 2.7 ms |

Polling after every batch would fill all four cores from a few thousand calls a second. So it starts only after 16 calls in a
row from one caller, each within 2 ms of the last, and ends with the first call from another. The price is twice the CPU for
such a caller, which is still less than etcd's.

## What is left

These profiles are from a busy host. On a calm one every system, the peers too, ran up to twice as fast, and the ratios moved
our way; we take that to mean that much of the time below is waiting for memory.

- **`hot` and `spread` against echo.** The relays are 95% busy at 15 µs a call, and four fifths of that is the kernel. Echo
  spends 13 µs and has twelve cores for it, where we have nine: the fourth of each node orders, logs and applies. Echo also
  writes to a socket just after reading it, while it is in the cache, and we write a commit later. Nine cores at 13 µs would
  be 0.75 of echo, so the target of 0.7 leaves almost nothing for a relay's own work. Next: read from the descriptor directly
  too, which is 6% of a relay. Batching the sends through io_uring is struck from this list: with multishot receives as well, an echo server
  in C took 12.7 µs a call against epoll's 13.0, in three pairs of runs.
- **Shared connections.** The primary's node thread is 85% busy: 35 points applying, 20 writing entries to two backups, 9
  reading. Twice Aeron needs half of that. Next: move the links to peers onto a relay's idle core, and shrink a call's 75 bytes
  by naming its client once in each run.
- **The barrier.** The first of 6,000 parked parties is released after 2.5 ms, half after 9, and the last after 13 to 23. The
  state takes 0.6 ms of it. The rest is 667 writes on each relay, at about 20 µs each where a warm one takes 10: the sockets have
  been idle, and most writes wake a thread. When parties arrive again at once, a round takes 17 ms, of which a relay works for
  8; the last tenth of the parties takes a third of it. Next: let the idle node thread write a share of a large release.
