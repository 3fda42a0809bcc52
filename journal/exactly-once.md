# Exactly once: the record of calls

## The problem

One thread on each node applies every call of every replica that the node holds, so the check for a duplicate is paid
three times a call. It has to work for 6,000 clients with one call each in flight, for a few clients with thousands in
flight, and for named clients that keep everything. Whatever it forgets, it must forget identically on a replica that
was restored from an image.

## What was chosen

Only the chosen design was built. The others were rejected by argument, and have no numbers.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a client's records live | Sorted pages of up to 128 records, four longs each | One sorted array: calls that overtake make it quadratic. A hash table: a rising floor cannot find what to free. A ring indexed by number: a group sees only some numbers. |
| Results | Longs and results of up to 8 bytes sit in the record | An array each: a pointer store into an old object on every call. |
| Long results | Shared through 64 recent results, looked up by the call's fingerprint and compared by content | A map by array identity: it grows with pauses, and misses equal results that were built twice. |
| Steps | Each is a client of its own with one record | A second table inside the client, with its own growth, split and image code. The price is about 270 bytes a step. |
| Forgetting | A heap by review time, which is replicated. A review forgets the client or sets a later one. | A least-recently-used list: several pointer stores a call, and its order would have to be saved. |
| Return addresses | Up to 8 for a wait. One that is pushed out is told to ask again. | One address: a late copy would take the answer from a live one. |

Review times are rounded up to a second. Forgetting 10,000 clients that came over 10 s takes 10 to 12 log entries, and
then a group asks for no more.

A retry that finds its record changes nothing replicated, not even the client's idle time. So it makes no difference
whether a retry is answered by the primary alone or goes through the log. For the same reason a retry cannot change
the limit of a wait that is already parked.

Two limits came from a review. A client whose stamp lay in the future was kept until that time: a relay now turns such a
first attempt back, and a group refuses a retry that is over a day ahead. It cannot be stricter with retries, because a
cluster that restarts as a whole goes back to the time of its last entry. And a node notices that it is full only between
log entries, while a call of 40 bytes can unpack to 16 MiB or record as much. One entry of those would have exhausted
every replica's heap, and again on each replay. After 32 MiB, the rest of an entry's calls are put off and sent again.

## Measurements

These are of the first layout. [Applying calls](applying.md) has what was changed after them.

A throwaway harness parsed and applied batches of 1,000 calls on one thread, with 16 groups, JDK 25 and G1. The machine
was an AMD EPYC virtual machine whose one 32 MiB L3 cache was shared with compilers, and the same build varied by a
factor of two. The figures are ranges over runs.

| Call | Time | Allocation |
|---|---|---|
| Add to a hot counter, 8 clients | 110-131 ns | none |
| The same, 6,000 clients | 156-213 ns; 224-349 ns in a process that also held 3 or 30 million objects | none |
| The same, 8 clients that each keep 2,000 records | 214-314 ns | 33 bytes |
| Add, uniform over 2.4 million counters | 1.4-1.7 µs | none |
| Read, uniform over 2.4 million counters | 0.7-0.9 µs | none |
| Add and read, uniform over 28.8 million counters | 2.2-2.3 µs and 1.4-1.7 µs | none |
| Named arrival at a barrier of 6,000, with its share of the release | 1.1-1.4 µs | about 240 bytes |
| That barrier's release | 2.5-4.4 ms | |

The aim of 150 ns with 6,000 clients was missed. A profile of the first version (7fdf92e) put 23% of the time in
comparing four short names and 11% in hashing. Comparing by words and hashing the object's name once gave, alternating
old and new, 220, 393 and 262 ns against 213, 156 and 194 ns. The old build also ran at 151 ns in a quiet moment, so the
gain is not established.

A wrong guess: that few instructions would be enough. Uniform calls cost ten times what hot ones do, which points to
cache misses: table, wrapper, name and object, and as many again for the client, as each group has its own 6,000.
Touching a whole batch's objects in a tight loop before applying it would overlap those misses. It has not been tried.

## A long wait holds the floor

A client whose oldest call is a barrier cannot raise its floor, so groups keep 48 bytes for each of its later calls. The
only bound was a move to a new id at 262,144 results, which for 6,000 clients comes to 75 GB.

A lower count alone would have a fast client reconnect all the time. Age alone has a price too: a group keeps the old
id's results for two minutes, where a rising floor would have freed them as the wait ended. A fleet that moved on each
of its 20 s waits would so hold more than one that never moved. Neither was built. The rule in
[the protocol](../docs/protocol.md#generated-ids) takes age or count, and demands both within two minutes of a move.

One node's `state_bytes` under `muster bench mix --objects 10000` with every client parked, on three local nodes of two
cores that each held every group. One run each, with no failed call or violation:

| Clients, and calls a second each | Rule | 20 s | 40 s | 90 s | 150 s |
|---|---|---|---|---|---|
| 6,000 at 20 | Count only | 103 MB | 200 MB | 441 MB | |
| | Age or count | 106 MB | 111 MB | 111 MB | 26 MB |
| 2,000 at 50 | Count only | 78 MB | 158 MB | | |
| | Age or count | 57 MB | 57 MB | | |

These cores could not keep up with 6,000 clients at 50. The group that has the wait keeps its share of the old id's
results until the wait has ended. A second long wait that begins just after a move holds up to two minutes of calls:
by arithmetic, 1.7 GB over all groups if 6,000 clients at 50 calls a second all do so.

## Receipts

A group frees an unnamed client's result when a later call brings a higher floor. 400 short-lived workers that each got 1.6 MB made no
later call, and filled a cluster that held 3 MB of data.

| Option | Why not, or why |
|---|---|
| The relay raises the floor when a connection closes | A connection also closes when a reply was lost, and the retry must find its result. |
| A full node forgets sooner | It weakens the promise for frozen workers, and senders fail meanwhile all the same. |
| A new frame, sent at close | The relay would have to remember each client's groups, and a worker that vanishes sends none. |
| **A withdrawn call to the same object** | Chosen. It carries the floor as any call does, so nodes did not change, and a late copy is refused as before. |

A result of 16 KiB or more gets its receipt at once, which covers workers that vanish, unless all who waited share it: that would add a call
for each worker to every round of an allreduce. The same load now leaves 3 MiB on a node. A worker that is killed between a call and its
receipt still leaves that result for two minutes.

## A node that does not know the time

The independent check of the promises saw first calls fail as `EXPIRED`. A node that had been down for minutes, or wiped, began to serve
after hearing no peer for a second, and gave new clients its own old time: 8 of 8 that connected then failed. Such a node now announces a stamp that no node
lets through, so a client may replace it even in a retry. Three options lost:

- Refusing first attempts there was not enough. A client that left with a call under way kept the old stamp, as a story showed.
- Withholding the welcome would keep `status` from a lone survivor.
- Turning a group's `EXPIRED` into `NOT_SENT` at the relay is unsafe if a second copy of the call exists.

Two nodes that were both down or frozen for minutes, and heard only each other, still agreed on an old time. No rule on who has been heard
can tell them from a cluster that starts cold with a part of it dead, which must serve. So each node now records how far the cluster's time is
ahead of its wall clock, and adds what it missed (`Downtime`). Taking the wall clock itself would fail once the fastest node had drifted two
minutes ahead. The simulator steps wall clocks both ways by up to ten hours. If both nodes' wall clocks stood still, the call fails as unknown, as before.
