# Exceptions at any line of the Python client

## The problem

Python runs a signal's handler between any two instructions of the main thread, and gevent throws its timeouts into any call that yields.
Version 0.3.0 caught such an exception around a turn of the blocking driver, and replaced the engine. Five bugs came of that: the asyncio
driver had no such guard, a second signal skipped it, the replaced engine took items with it, a lock could stay held, and an answered
call had no owner until its caller ran.

## Options

| Option | Outcome |
|---|---|
| A thread of its own for the engine, where no signal lands | Not built. Two thread switches in each call, and no help under gevent, whose threads are greenlets. |
| Blocking signals during a turn | Not built. A signal that another thread receives, or that has already come, still runs its handler. |
| A flag that a turn sets and clears, under the lock | Enough for the streams, but not for the lock, nor for a leader that leaves its followers asleep. |
| **Ask the interpreter who has left, and rebuild from a ledger** | Kept. |

## The design

Nothing depends on an `except` or `finally` block, because a second pending signal is raised at the first chance, which is in that block.
Those blocks only make things prompt.

- A turn, and a thread's whole stay in a call, each run inside a generator. `gi_running` then says whether it is still there, however it
  left. For asyncio the coroutine serves.
- A turn is claimed with `dict.setdefault`. Whoever finds the claim of a turn that is over takes it, and first drops every link.
- The engine's tables are then thrown away, and filled again from two that are changed by single statements: the callers' requests, and
  the ledger of calls that have no caller. A call enters one before it leaves the other, and where both have it the ledger wins. Every call is
  sent again under its identity, so other threads notice nothing.
- A request leaves the callers' table as the last thing before its result is returned, and `close` waits for that.
- A sleeping thread looks once a second whether its leader is there and taking turns, since it may have left, or be in a handler that
  waits for that very thread. An event loop always has a spare turn booked.

A named client's positions are many values that change together. Rolling them back was not worth its risk, since `resume` finds the place
again, so such a client refuses calls in program order until then.

One gap cannot be closed by a library: an exception that lands after the client has returned a result, and before the caller has stored it.

## What the test found

`interrupted_worker.py` raises at each line that a step reaches, and every other time again a few calls later. It found that giving up
`ready` parsed an empty operation. Extending it to addresses that are names led us to a look-up that was registered but never started, which
would have left that name unresolved for the life of the process.

## Cost

Microseconds of the client's CPU for a read, on one node. Each is the range of four alternating runs, on a machine with three times as
many runnable threads as cores, so only the direction can be trusted.

| | Before | After |
|---|---|---|
| One thread | 63 to 99 | 71 to 103 |
| 16 threads | 95 to 234 | 89 to 140 |
| One task | 76 to 118 | 88 to 112 |
| 100 tasks | 16 to 23 | 21 to 34 |
