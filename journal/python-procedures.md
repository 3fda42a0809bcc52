# The Python client's requests as procedures

## The problem

Turns and leases make one request many calls. A named `take` may begin a run, look for its record, take over, receive, renew and confirm.
In 0.4.0 a request was one `Call` with about 40 fields, and whatever took a second call added flags to it and branches to the tracker. A
signal's exception can also come [between any two statements](python-interrupts.md).

## Options

| Option | Outcome |
|---|---|
| More flags on `Call` | Not built. It is how the tracker had reached 478 lines, with a ledger beside it. |
| Generators that the caller drives, as for tasks | Not built. Putting an item back must go on when the caller has left. |
| **A generator for each request, inside the engine** | Kept. It added 2,367 lines of source and deleted 2,780. |

A procedure has a `work` and a `wind_up`. An exception kills a generator, so recovery makes a new one for every procedure. That is right
because a call that may not be made twice is stored in a field before it is sent, and a numbered call finds its record. So a named client no
longer loses its place to a signal: it only drops its turn. It still must `resume` if its caller misses an outcome that another thread's
calls have built on.

The engine renews a lease while its caller waits. A held lease is renewed by a thread, on a second connection for an `AsyncClient`. That
thread takes no lock, unlike the one for tasks. Under gevent it is a green thread, so code that never yields loses its lease, and is told.

## Cost

Bytecode instructions for one blocking call to one node, as the median of 21. Timings on the busy machine varied by a factor of two.

| Call | 0.4.0 | Now |
|---|---|---|
| `get`, `add`, a barrier's `wait` | 3,412, 3,846, 5,241 | 3,057, 3,664, 3,718 |
| Named `get`, `add`, a chain of four | 4,566, 4,606, 12,104 | 3,818, 3,881, 8,823 |
| `acquire` and `release` | 8,399 | 8,290 |
| `put` and `take`, now three calls | 8,250 | 10,465 |

With 64 asyncio tasks, an `add` took 51 to 57 µs of CPU before and 36 to 50 after, in four alternating runs. `import muster` took 37 to 38 ms
before and 38 to 39 after, on that machine.

## A handler's refusal

A signal handler that calls another client may raise `DidNotHappenError`. Raised at each function call of 0.4.0 in turn, it came out of 72 of
157 `add`s that had happened. It came out of 84 of 190 `take`s that had removed their item, and 12 more returned `None`. The drivers now turn
it into `OutcomeUnknownError`, and procedures fail by a private exception that no handler raises.

## Wrong guesses

- A grant that is fresh when its reply comes need not be when its coroutine runs, since another task may compute for a whole term. The driver
  looks again, and reopens the procedure.
- A replayed `receive` must not use its number before its confirm. A checkpoint in the block would then skip an item.
- Putting calls off for two steps of the loop, so that cancellations come first, had two faults. A confirm could be cancelled before it
  began, and a wait could end in time to spare a later call its refusal.
- `interrupted_worker.py` raised in the bystander, since a generator keeps its trace function when another green thread resumes it.

## Tests

`test_generated_reruns.py` killed the first runs of three programs at 130 answers while 4 groups split into 16. Twins lost their turn 188
times and agreed, and all 111 altered reruns were refused. `MUSTER_PROGRAMS` asks for more programs.

| Planted bug | Caught by |
|---|---|
| The turn is used while records are unseen; keys enter no fingerprint; a checkpoint stores no keys | The traces, and the generated reruns |
| A stage's answers count as unseen; a broken chain keeps its numbers; an item is not put back; a stale grant is returned; an anonymous wait is not refused | The traces and generated parties. The reruns were not tried. |

The case `python/resumed-wait-ignores-limit` repeats an anonymous wait that it gave up, which is now refused.
`test_a_repeated_wait_ends_at_its_own_limit` and the tests of that refusal in `test_given_up_waits.py` replace it.
`python/slow-tunnel-resends-for-ever` gives tunnels' addresses without the cluster's id, which is refused too.
`test_an_upload_that_buffers_hide_is_not_begun_again_for_ever` replaces it.
