# The Redis port

## One command, one call

Redis's commands do not map onto single methods. `SET k 5`, `INCR k`, `SET k text` changes an object's type, `DEL` does
not know the type, and `HDEL` may delete the map. Asking for the type and then calling would race with other clients.
So commands travel to the group as they came, as a call of the type `@redis`, and run there against the ordinary
methods. Snapshots, waiters and the exactly-once record needed no change, and other calls pay one comparison of a name.

Each connection has a generated id, so the relay's resends through a failover run once.

## Pipelines

Calls that are under way together can take effect in any order, even on one object, once one of them is put off or sent
again. A Redis client expects program order across keys: it writes the data, then the flag. So a connection has one call
under way, and that call carries every command that is next in line for the same slot. The same call gives `MULTI` and
`MSET` their atomicity. A whole group would have been a wider unit than a slot, but a split moves a call's record with
one slot, so a retry could have run the rest again.

Calls a second on one connection, to three nodes on one machine. The machine had 32 cores and a load of 70 to 160 from
other work, so only figures taken in turn can be compared, and only roughly. Each cell has all four runs.

| | `redis-benchmark -c 1` | Java client |
|---|---|---|
| One increment at a time | 428, 646, 881, 612 | 316, 435, 465, 369 |
| 100 at a time, one key | 35,400, 42,400, 71,800, 53,800 | 16,000, 23,000, 23,900, 13,200 |
| 100 at a time, 100 keys | **480, 660, 904, 838** | 16,700, 18,500, 26,100, 20,100 |
| Set 1 MiB | 19, 19, 15, 20 | 20, 15, 33, 18 |
| Get 1 MiB | 30, 39, 28, 29 | 77, 48, 105, 29 |

The Java client was a fresh JVM in each run, with 0.8 s for each row, which flatters the Redis port.

The worst gap was the pipeline over many keys, about 30 times. It is the price of order: the Java client's asynchronous
calls promise none. Running different keys at once by default would let a reader see the flag before the data, so it is
the client's choice. After `MUSTER.ORDER KEY`, up to 64 commands on different slots go together. With a plain socket,
later and on a busier machine:

| 100 at a time, 100 keys | Calls a second |
|---|---|
| In program order | 321, 365, 481, 585 |
| After `MUSTER.ORDER KEY` | 5,340, 7,830, 6,770, 10,600 |
| Java client | 5,500, 9,780, 11,200, 13,700 |

## What did not help

Checking a large value's UTF-8 through a small buffer, in place of decoding it whole, was expected to speed up `SET`.
It did not show: 19, 19, 15 and 20 sets of 1 MiB a second, against 21, 22, 14 and 47 before. It stays because it spares
the node's thread an array of twice the value. A large `GET` is still copied several times more than a native one.

## Checking

Random commands, pipelines and transactions go to Muster and to redis-server 7.0, and the replies must be equal, errors
included. Float increments are compared only on short binary fractions below 2^53: Redis adds in 80-bit binary, and
Muster in decimal.

## Pipelines over unrelated keys, in order

**Reads** now go side by side. Comparing the values of two waves would not do, as a key can change and change back. So a primary
counts changes by a hash of the name, from the first such read on, and a read counts if its key's count is the same in both waves. The first read
whose key did change counts by its later value, and the rest go again. Replies over 4 KiB, and keys that keep changing, fall back to one
at a time. `bench/redis-pipelines`, both builds at once on a machine with a load of 55, one run:

| Commands a second, one connection | Released | Now |
|---|---|---|
| `INCR` of one key | 36,900 | 35,200 |
| `GET` of unrelated keys | 3,970 | 23,800 |
| `INCR` of unrelated keys | 401 | 409 |

**Writes** need more. Whoever sees the second write must see the first. If two groups log them at once, the first can be lost in a failover
after the second was read. So either the second waits for the first's commit, or the keys are locked until both are safe. Locks were first
judged too much risk to the main job, and then built once staged tasks had shown how little they need.

| Option | What became of it |
|---|---|
| One call for each run of commands in the same group | With random keys, runs are hardly longer than one. |
| Locks in the primaries' memory | A failover loses them, and shows the second write without the first. |
| Locks that run or drop their commands at a timeout | Either default is wrong if the node dies half-way through a step. |
| Two rounds: a command counts if all before it are held | Whoever finishes for a dead node cannot tell a command that has run from one that never came, without a tombstone for each. |
| Three rounds: hold, decide, run | A lock can be given up before the record exists, and the commit that follows would then skip a command. A deadline fences that, but only as well as the clocks agree. |
| **Four rounds: open a record, hold, decide, run** | Built. No record means that nothing counts, and no clock is needed for safety. |

- A lock is an ordinary object with a timer, so snapshots, splits and backups needed no code. Other calls pay one look at a set that is nearly always empty.
- Holding never waits, so there is no deadlock. The decision is a count, so a wave that meets a lock, a large value or a slow group keeps
  the commands before that one.
- A primary that finishes an overdue wave leaves the replies for its caller. Otherwise a long failover would turn them into errors.
- **Many connections gain nothing.** They fill the log's batches by themselves, and a wave logs two calls for each command. With 50 connections of 16
  commands, waves made 18,000 a second against 29,000 without, and 9,000 against 24,000 on 100 shared keys. So a node uses waves only while at most 8 of its
  connections have a pipeline, which gave 26,000 and 24,000. These are single runs on a machine with a load of 55 to 80.
- **A locked-out call must not pause.** It was first put off like any other, with pauses that grow, while a busy pipeline holds its keys about half the time.
  A reader of one of those keys had a p99 of 194 ms, and at worst 753. Sent again at once for its first 50 ms, it had 20 and 11 ms in two runs, and at worst 217 and 19.
  Calls that outlasted those 50 ms still waited up to 1.8 s among node kills, where readers of other keys waited 0.2. Their pauses now grow 32 times more slowly,
  and the worst wait in four kills was 0.42 s against 0.29. Combined totals are still put off in the usual way.

`WaveTest` plays 2,000 interleavings of a caller that dies at any step, primaries that take over and snapshots. It caught three planted bugs of three. On real nodes, three writers made
2.6 million increments through 15 pauses and 6 kills, while six readers made 36,000 pairs of reads against the order. No reply, pair or final count was wrong.
The simulator does not run the Redis port.

On the quiet machine of [Performance](../docs/performance.md), before (4a561d45) and after, in turn, in thousands of `INCR` a second:

| Connections, pipeline, keys | Before | With waves |
|---|---|---|
| 1, 100, 10,000 | 1.8, 1.8, 1.7 | 14.2, 13.8, 13.3 |
| 1, 16, 10,000 | 1.9, 1.9, 1.8 | 3.8, 3.5, 3.7 |
| 8, 100, 100,000, on cold nodes | 5.5, 5.4, 5.5 | 23, 19, 21 |
| 8, 16, 100 | 9.4, 9.0, 9.0 | 9.9, 9.5, 9.5 |
| 50, 16, 10,000 | 34, 34, 34 | 35, 34, 34 |
| 1, 100, 1 | 85, 119, 122 | 136, 114, 117 |

**Unrelated keys are still eight times slower than one key.** A wave of 100 takes 7 ms, of which four bare trips would be 3. The profile is flat: a command is two logged
calls on three replicas, and an object with a timer that is made and removed. The next ideas are one call for each group where there is now one for each slot, which must survive a split,
and opening the next wave's record during the last step of this one.

## Large values

A third of a 16 MB `SET`'s processor time went on making a string of the value and encoding it again, on each replica. The bytes are now only checked, eight at a time, and the
median went from 190, 175 and 202 ms to 120, 128 and 121. A native write takes 87. What is left is copies, and `STRLEN` still copies the whole value.

Over TLS, every write of 64 KiB or 1 MiB from `redis-benchmark` took 40 ms too long. A socket with Nagle's algorithm on showed the same, and one without did not:
the client holds its last record until the first is acknowledged. The port now asks for an immediate acknowledgement whenever it holds part of a command.
On a busy machine, 64 KiB then took 11 ms where it had taken 53.
