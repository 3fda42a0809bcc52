# The Java client's requests

## The problem

In 0.4.0 one `RequestTracker` decided what every answer meant. A `Call` could outlive its request and be taken over by another, so it
carried flags for resuming, withdrawing, confirming and fencing, which many classes read and set. 39 of the engine's 63 classes formed one
cycle. Turns and leases make one request into several calls, which that design could only express with more flags.

## The options

| Option | Outcome |
|---|---|
| Keep the tracker, and swap positions for numbers | Not built. A named `take` needs a turn, a question, a lease and a confirm, and each would have been one more field of `Call`. |
| Compose the calls with `CompletableFuture` above the engine | Not built. A cancel could then fall between a grant and its confirm, outside the lock. |
| A handler for each request, which owns its state and listens to its own calls | Chosen. |

The rewrite added 3,314 lines of the client's source and deleted 3,926. With the transport split from the engine, `jdeps` finds no cycle
among the engine's classes.

- **The next number moves only when a whole chain is settled.** A checkpoint after half a chain then keeps that half's records, and the
  repeat finds them. This replaced the results that checkpoints used to carry.
- **Steps are entries in the same line as numbered calls,** which start at once. So "queues behind steps" and "is refused behind a wait"
  are one piece of code.
- **A take that misses its deadline while confirming shows its item and also puts it back.** With the error alone, a loop that simply takes
  again would lose items.

## Costs

All figures are from a machine with a load of 20 to 60 on 32 cores. Old and new ran alternately.

| | 0.4.0 | Now |
|---|---|---|
| `bench round --workers 500`, three nodes and the workers on four cores, 25 s of warm-up: median round | 43, 50, 59 ms | 51, 47, 52 ms |
| The same with 10 s of warm-up | 109, 111, 105 ms | 101, 131, 128 ms |
| The client's own CPU for a round, with 2,000 clients, vectors of 16 longs and no sockets | 6.2, 3.9, 3.8 µs | 2.7, 4.8, 2.6 µs |
| Bytes allocated for that round | 5,640 to 5,770 | 4,520 to 4,730 |
| The same CPU for an unnamed `add` | 2.8, 2.6, 2.6 µs | 0.9, 2.8, 1.1 µs |

Only the allocation differs by more than the runs do among themselves. The rounds need timing again on a quiet machine.

Nonces, leases' keys and workers' numbers now come from `SecureRandom`, because clones of a snapshot shared the seeded generator and all did
the same task. A draw takes 95 ns, against 32 ns for the nanosecond clock that nonces used. It holds a lock for the whole process: four threads
that do nothing else take 800 ns each, and an instance for each thread is no better. The first draw takes 27 ms. Numbered calls draw nothing.

## Wrong guesses

- Only a chain's first call carried the step keys. The simulator found that a call beside it then replays a read from before the run's own
  step. Every call of the first stage carries them now.
- After a named `confirm` had met its twin's record, the run still believed in its turn, and its next `receive` did not look for that record.
- A deadline that runs while a call queues would end a long pipeline that is making progress. The default one now starts again as the line moves.
- `RerunsIT` first grew its cluster from three nodes to four, which moves groups but splits none. Its own assertion showed that.

## Planted bugs

Each was planted by itself. Only the first three were also put to `RerunsIT`.

| Bug | Caught by |
|---|---|
| The turn is used before all counted records have been given | `RerunsIT`, traces |
| Step keys are left out of the fingerprint | `RerunsIT`, traces, `NamedClientTest`, `TasksTest` |
| A checkpoint stores no keys | `RerunsIT`, traces, `NamedClientTest` |
| A broken chain keeps its unused numbers | Traces, `ChainTest` |
| A different call after a doubt keeps the turn | Traces |
| A takeover in mid-chain leaves out the earlier stages' records | Traces |
| A grant that may have expired is returned | Traces, `LeasesTest` |
| A take that gets its twin's item does not release its own | Traces |
| An item that was confirmed after a cancel is not put back | Traces, `LeasesTest` |
| A release lets anonymous waits in again | Traces, `SharedBarrierTest` |

## Scripts that are now refused

| Script | What is refused | What tests the promise now |
|---|---|---|
| `java/close-after-finished-chain-throws` | A `take` in a chain | `ChainTest.aMisuseInsideAChainSendsNoneOfIt` and `closingTheClientEndsEveryFuture` |
| `java/no-room-for-read-doubles-claim` | A rerun's added read, with `DIVERGED` | `RerunsIT`, and the traces of checkpoints |
| `java/rerun-loses-try-acquire`, `java/rerun-wedged-by-try-acquire` | A named `acquire` | The trace "a named client cannot acquire" |
| `java/resumed-wait-keeps-old-limit` | An anonymous wait after one was given up. Its `poll` behaves. | `SharedBarrierTest` |
| `java/balancer-client-stays-on-cut-off-node` | A balancer's address without the cluster's id. It passes with `ID@address`. | `AddressesTest` |
