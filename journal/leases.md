# Leases that begin with the request

**The problem.** A parked `take` or `acquire` was served whether or not its client lived. Relays and primaries guessed at that from
silences, pauses and closed links, and a rerun was handed its earlier run's permits. Six known issues lost an item or shared a permit that way.

**The decision.** Every request has a lease of ten seconds that covers its wait and its grant, and only `confirm` removes an item. In the
nodes and the command line this added 2440 lines and deleted 1742. It adds more than it deletes because the old queue and semaphore must stay, to replay old logs.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What names a lease? | 16 bytes that the client passes as an argument | The call's identity. A client learns that only once it is connected, and objects would have to read headers. |
| What if a release overtakes its request? | Its client ends the wait and releases again. If it has died, the request expires in ten seconds. | A tombstone needs room, and a release must need none. |
| What does a request's record hold? | The lease's number. A copy asks the object for the rest. | The whole result. Dead waiters expire in turn, so an item visits each, and 6,000 of them would keep 6,000 copies for two minutes. |
| How does a named take keep its lease out of the fingerprint? | `confirm-take`, whose arguments do not count | A field in the header would be in every numbered call's parser. |
| One class for old and new logs? | Two. The first new entry converts the objects. | A new queue starts its numbers above those of deleted objects, and an old snapshot lacks that figure, so replicas would differ. |
| Does the Redis port use the Java client's logic? | No, only its constants. `muster call` does. | That logic is bound to the client's connection and decodes items, while the port must count their bytes. |
| Does a stopping node still wait for its Redis takes? | Only for items that it has begun to confirm (`UnwrittenTakes`) | A busy taker spends half its time in the confirm, so a rolling restart would lose items. |

## Wrong guesses

- That a named take need ask for its record only once. Two twins can both miss, and one then waits for ever, so it asks again with each renewal.
- That a named take which ends with `DELETED` needs no record. Seed 146 showed a faithful rerun refused for good.
- That the pongs during a recalled wait's upload served only the old leases. Without them a slow client reconnected for ever (`HandedBackWaitsTest`).
- That any call which names a live lease may skip the check of room. A `release` with a surplus argument then made records without bound (`RoomTest`).

## Cost

Three nodes with heaps of 512 MiB and a Python driver shared four cores, on a machine whose load was 28 to 70 on 32 cores. Release 0.4.0 and this one ran
alternately, three times each. Times are medians, of 1,000 calls through Redis and 9 on the command line, and every answer was checked.

| | 0.4.0 | Now |
|---|---|---|
| Redis `take`, ms | 1.50, 1.32, 1.73 | 2.98, 2.71, 2.67 |
| Redis `acquire` with a TTL, ms | 1.61, 1.42, 1.82 | 3.16, 2.83, 2.88 |
| Redis `receive`, ms | | 3.14, 2.81, 2.83 |
| Takes a second on 96 Redis connections | 20,586; 20,400; 17,010 | 9,410; 12,720; 8,306 |
| `muster call` take, ms | 770, 919, 806 | 1,072; 861; 976 |
| `muster call` acquire, ms | 820, 878, 833 | 1,032; 881; 953 |
| `muster call` receive, ms | | 1,029; 900; 988 |

Each takes two trips through the log where it took one. The command line's times are mostly the JVM's start, and too noisy here to show one trip.

Applying a mix of `put`, `confirm`, `receive` and `renew` took 2.2 µs of CPU a call with 100 waiters, 4.0 µs with 6,000 and 5.9 µs with 300,000 (one run each).

## Planted bugs

Each ran seeds 1 to 60, of which none fails without a bug.

| Bug | Seeds that fail |
|---|---|
| `LiveQueue.takeBack` drops the item | 49 |
| `Lessor` sets no timer | 27 |
| A named confirm's `LEASE_LOST` is recorded | 56 |
| A snapshot omits the last number | 50 |
| A renewal without a term extends nothing | 1 (seed 17) |
| A renewal ignores its term | 1 (seed 32) |

Few seeds hold a lease for over ten seconds, so the last two rest mostly on `LessorTest` and `QueueModelTest`.

## Cases

`reruns/rerun-loses-update-under-lock` now passes because its `acquire` is refused, which `PermitStoriesTest` and `LeaseCallsTest` check.
`leads/frozen-redis-taker-keeps-its-wait` asks for what cannot be promised, and `RedisTakesIT.aFrozenClientKeepsWhatItTakesButNotWhatItReceives` replaces it.
