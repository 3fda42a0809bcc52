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

**Writes are still one round of replication each: a miss.** Whoever sees the second write must see the first. If the two groups log them
at once, the first can be lost in a failover after the second was read. So either the second waits for the first's commit, or its key is
locked until then. The locking design takes two rounds for any length: stage each command under a lock, let a command count if all
before it are staged, and then release. It needs locks in snapshots and splits, a check in every call, and recovery when the relay dies,
during which other clients' keys would be locked. We judged that too much risk to the main job. Tags, more connections and `MUSTER.ORDER KEY` remain.
