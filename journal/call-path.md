# The call path: threads, wake-ups and the order of a turn

All figures are from one 32-core virtual machine with nothing else on it: three nodes on 4 cores each, the load on 16,
6,000 connections, 3 to 6 seconds after a short warm-up, three runs of each side in turn. Its host is shared, and equal
runs differ by 20%.

## One node thread, not a shard for each core

The plan was a few shards on each node, each with its own log and links. But a call costs a relay 15-20 µs and the
replica 0.4-2 µs, so the sockets need every core and the state needs one. We built one node thread and a relay on each
other core. That gives one sync and one packet for each peer in a turn, where four shards would give four of each, a
quarter as full. Shards were not built. The node thread is 35-40% busy on `hot` and 55-60% on `round`, so it is not yet
the limit on four cores. It would be on sixteen.

## Cache misses in the state

On `round`, applying took 1.75 µs a call, nearly all in loads that wait for one another: table, client, name, records,
page. `Prefetcher` follows each pointer for 32 calls before it follows the next. That took it to 1.36 µs (one profile of
each, on a busy machine). With huge pages, the round went from 118-140 ms to 113-125 ms. We had expected a factor of
four; the runs are often too short to overlap much.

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

## What is left

On `hot` the three relays are 85% busy, and about two thirds of that is the kernel's send. On `round` nothing is
saturated: the relays are 60% busy, the node thread 65% and the load 47%, because every round ends with a drain and
starts from idle. The node thread's profile is flat: a quarter is its links, a fifth prefetching, and a tenth merging.
On 16 connections the node thread is the limit, at 80-90%.

Next ideas, most promising first:

- Fewer packets for each round. A call that merges, waits and returns the total would take a round from five round
  trips to three.
- Records in one array for each group, in order of arrival, with a small index. A call would then touch one cold line
  where it touches five, on all three replicas.
- A client whose state for one connection is a few objects. It is about 25, each cold when 6,000 take turns.
- For one caller, nine threads are woken in a row. Hosting a quiet node's clients on the node thread would save two.
