# Images: snapshots without stopping

## The problem

A node holds 3 million objects, and later 30 million, on the thread that also answers calls within 10 ms. It has to
write snapshots, compare digests, grow tables, split groups and drop namespaces, and a walk over all objects takes
half a second at best.

## What was chosen

Only the chosen design was built. The others were rejected by argument, and have no numbers.

**Tables are cut by key range.** A key is the slot followed by 42 more bits of the name's hash. A sorted list of
segments covers the keys, and each segment is a hash table of at most 4,096 places, which splits between its lowest and
highest key. Growth rebuilds one segment, a group's split divides one and hands over the rest, and a key is a cursor that
stays good while the table changes. Fixed sub-tables by slot bits fail when a million names share a `{tag}`, and with
them one slot. Extendible hashing would need a huge directory for that case.

**An item is saved just before it changes.** Each object and client holds the number of the last image that has it. A
freeze raises the number, and a change to an item with an older one first queues its saved state. A walk saves the rest.
A dropped namespace is not changed at all: the image keeps its tables until it has walked them. A persistent tree would
have made the freeze as cheap, but would allocate on every call.

**The digest is a sum** of the items' own hashes, so neither table order nor the time of saving matters. Long results
are written once in an image and referred to afterwards, but digested by content, since replicas may share differently.

A randomized test replaces one replica again and again with images taken under load, through splits and drops, and
compares its answers and digest with a replica that only applies the log. Each of four faults put in on purpose (two
missing saves, a horizon one too low, a child that restarts its image numbers) failed the module's tests.

## Measurements

The harness and machine are those of [exactly-once.md](exactly-once.md): 16 groups, each with 6,000 clients. Both
columns include 600,000 maps of 4 keys and 16 longs. The larger was run once, on cores shared with other work.

| | 3 million objects | 29.4 million |
|---|---|---|
| Live heap | 725 MB; 696 MB with compact object headers | 3,668 MB |
| The states' own estimate | 762 MB | 3,676 MB |
| Images, in all | 150 MB | 974 MB |
| Writing them | 0.4-1.8 s | 10 s |
| A chunk of 64 KiB: median; p99 | 0.14-0.64 ms; 1.0-1.6 ms | 0.6 ms; 0.9 ms |
| Restoring them | 1.0-1.2 s | 8.7 s |
| Slowest freeze | 0.6 ms; 12-13 ms for a process's first | 9 ms, with the first |
| Split | 1.4-4.8 ms; 14-18 ms for a process's first | 2.6-6.9 ms; 23 ms for the first |

Images of a state that was itself just restored were written three times as fast. Its objects lie in memory in the
order of the walk, and the code was warm by then.

## When and how fast

At first every group was saved in a row once the log reached its limit, in chunks of 64 KiB and a fifth of the node
thread. Under `mix` at 300,000/s, that was 3 s with a p99 of 30-95 ms, on all three nodes at once. Half of the segments
that it freed were deleted, and new ones grown. The first time, it also threw away compiled code.

Now saves start when the log is as large as the snapshots, and at least 64 MiB. They take 3% of the thread until the log
is at half its limit, rising to a fifth at the limit, in chunks of 16 KiB. A steady load therefore gets a steady trickle:
each group about every 23 s under `mix`. The compiler sees these branches while objects are still being loaded. Uploads,
backups, splits and an idle node's saves go as fast as before. The price is more writing under a light load, up to one
byte of snapshot for each byte of log.

## A leisurely save kept a repair waiting

On 48 machines under `mix` at 300,000/s, every group was repaired within 6 s of a node being given up, except the hot one:
36 s, and only once the load had stopped. An earlier move of it took 26 s against 14.

A group has one image open at a time, so its upload waited for its save. And the save went at leisure, because only an upload
that had begun counted as somebody waiting. The primary's heap shows an image opened at the start of each stall and the
next at its end, and the receiver's CPU rose only then. The hot group's image was large: with `--parked`, each client's wait
holds its floor, so the group keeps a record of every call. On one machine at 100,000/s its state grew from 20 to 66 MB in
under a minute, and a save of 14 MB took 7.7 s for 0.18 s of work. A save could also follow a save, before the next request came.

We had suspected the catch-up throttle, the upload's window and `keepsUp`. None was changed: next to nothing was being sent.

| Choice | `BusyRefillTest` |
|---|---|
| The upload waits for the save | Not refilled in 60 s |
| The upload always cancels the save | 380 ms; but uploads that keep failing let the log pass three times its limit |
| It cancels a leisurely save. One at full speed ends first, and no other follows it (kept) | 380 ms, and the log stays under that |

Hurrying the save without cancelling it was not built: the wait would be two images long. The simulator had hidden all
this, because work takes no time there and so earns no rest. That story charges 2 ms for a chunk.

## A slow receiver kept the log from being freed

An upload counted as its group's one job until the receiver had installed it. A receiver whose disk hung went on
acknowledging, so the group was never saved. With a limit of 1 MiB, the primary's log reached 99.6 MB in 143 simulated
seconds.

Now an upload blocks saves only while its image is open. If the log is at its limit and waits for that group, the upload
reads the rest of the image into memory, and sends it from there at the receiver's pace. It may hold half of the node's
unused budget for state, plus half as much as the log kept in memory. If the rest does not fit and the log reaches twice
its limit, the upload is cancelled, and begins again after the save.

| Receiver, with the primary taking 16 KiB every 20 ms | The log's limit | Longest log | Restarts |
|---|---|---|---|
| Hung; a small image (`StalledRefillTest`) | 1 MiB | 1.07 MB | |
| 200 ms a write; an image of 10 MiB, refilled in 130 s (`SlowRefillTest`) | Twice the snapshot | 18.3 MB of 87 written | 0 |
| Hung; that image, and a primary short of memory | Twice the snapshot | 42.6 MB of 84 written | 2 |

Two choices were rejected by argument. Ending an upload that makes no progress leaves a slow receiver free to hold the log.
Always cancelling at the limit never refills a receiver that needs longer than the log takes to fill. That can still
happen to a primary short of memory. Sending the snapshot's file would mend it, but the store reads snapshots only at
the start. From reading only: a hung receiver holds one of the sender's two places for uploads, or both if it needs two groups. And bytes
read ahead are not counted as state, so with two very large groups a node could come near the end of its memory.

Since then senders are slowed so that an upload can finish, and bytes read ahead count with what images keep: see
[throttle.md](throttle.md).

## What still pauses

- A split visits every client and record, because floors are copied and records go by slot: 7-12 ms for 6,000 named
  clients with 20 records each, in cold code.
- Saving a client copies its record pages, and saving an object copies its list of waiters.
- While the counters were being created, the slowest batch of 1,000 calls took 37-56 ms, and 520 ms at the larger size.
  The collector, copying survivors with default settings, is the suspect. That was not confirmed.
