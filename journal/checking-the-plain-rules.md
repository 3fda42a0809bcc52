# An independent check of the rules for named clients

Someone who wrote none of it tried to get a wrong answer past [no named leases](no-named-leases.md), [one process, and the resume after a signal](one-process-and-signals.md),
and Java's refusal to repeat an unread call. The rules on leases and on one process held. The two on interrupts had holes.
All figures are from real three-node clusters on a machine with a load of 50 to 110.

## What was found and fixed

| Trigger | Before | Without the trigger | After |
|---|---|---|---|
| Java: after a timed-out `get`, `if (!f.isDone()) f.cancel(true)`, then a repeat | 44 of 336 repeats doubled | 0 of 324 | 0 of 328 |
| Java: a timed-out `get` on the future of a chain's link, then the chain again | 317 of 317 doubled | 0 of 330 for a lone call | 0 of 293 |
| Python: a signal handler cancels the running asyncio task, as `asyncio.run`'s does for Ctrl-C | 1 of 332 and 5 of 2,399 doubled | 0 of 275 with `wait_for` | 0 of 2,391, with 5 told to resume |
| Python: an exception in the event loop's callback, amid the answers to a rerun's chain | At 43 of 1,226 lines, the client was stuck until the chain's deadline | 0 of 1,226 in a first run | 0 of 1,226 |
| Python: `gevent.signal_handler(SIGINT, ...)` or `faulthandler.register`, then a numbered call | The handler was lost | Kept by 0.6.0 and by an unnamed client | Kept |
| Python: the package is imported afresh, as after `mock.patch.dict(sys.modules)` | A numbered call raised `OSError` | The first import worked | It works |

- **`isDone`** counted as reading a future, for the sake of programs that poll. But it shows no outcome, and guarding `cancel` with it is common.
- **A cancellation** of a running task is delivered at its next `await`, and if there is none it replaces the task's result. Only that second case now counts as a handler's exception.
  Counting every cancellation would make each Ctrl-C need a `resume`. The check reads the task's `_must_cancel`, since `cancelling()` needs Python 3.11 and stays set after delivery.
- **The stuck chain** came to light only as 778 logged `IndexError`s in a run whose checker found nothing. An interrupted turn starts each procedure again, and sent the chain's earlier copy too, with all its answers noted.
  A first sweep over every line missed it, because a broken connection ends a first run's copy. Only a copy that looks for records is sent again. A chain with a wait has no deadline to end that.
- **Wrapping a handler** now saves and restores the system's `sigaction`, which keeps its flags too.

## What is a limit

| The program stops waiting for | Repeats that doubled |
|---|---|
| The call itself, by `asyncio.wait_for` | 0 of 275 on Python 3.12, and 0 of 465 on 3.11 |
| The call's own Java future, by `orTimeout` | 0 of 343 |
| `create_task(call)` | 11 of 259 |
| `gather(call)` | 11 of 287 |
| `to_thread(call)` | 352 of 359 |

In the last three, as with a Java executor's task, the client hands its result over and other code drops it. The client sees the same as in a program that means two equal calls.
Python's manual said that a cancelled call can simply be repeated, and now draws this line.

No one rule ends these. Refusing an equal call while another is under way breaks programs that queue equal calls, and misses a result that is dropped just after it came.
Java's `newIncompleteFuture` could follow `thenApply`, but not `allOf`, `applyToEither` or an executor, and it would have to guess whether a later stage had seen the result. Neither was built.

## What held

Workers followed the manual's loop around `resume`, with drawn programs of adds, calls by name, reads, takes, polls, steps, chains and tasks. They were blocking, asyncio, gevent and eventlet workers,
whose handler was installed through `from signal import signal` and raised `TimeoutError` or `KeyboardInterrupt`. The checker wanted one result for each place in all runs, exact counters,
and each item in exactly one place. In each run it caught four doctored records.

| Run | Results | Signals | Workers killed, frozen | Nodes killed | Violations |
|---|---|---|---|---|---|
| Single workers | 3,317 | 207 | 4, 5 | 0 | 0 |
| Twins | 7,027 | 995 | 9, 13 | 5 | 0 |
| Twins, after the fixes | 5,120 | 1,125 | 11, 6 | 3 | 0 |

Most green workers died early. gevent's and eventlet's own code does not survive an exception at every line, so those two got little of this test.
In the last run one asyncio twin hung in its loop's poll, with no timer, and its stack was not seen. `asyncio.run(asyncio.sleep(0))` hangs there too under such signals, without Muster, so that is the likely cause.

- An unnamed `receive` with a step that is keyed by the item counted 2,000 items exactly, through 81 kills and 6 freezes of 13 seconds. Over a quota it got `NO_ROOM`, and later counted the item once.
- Calls by name, in other spellings, through `unrecorded()` and from the command line gave no lease. A task's write in a fork still aborts the set of a named client.

Deployed types and the Redis port were not tried.

## Workers that 0.6.0 left half done

That release's Python client confirmed items in 16 shapes of loop, and each was rerun with `take`. None counted anything twice. But only the four with a numbered `receive` and no step in its block carried on.
The others got `DIVERGED` at the next recorded call, since 0.6.0 left those keys out of its fingerprint. The changelog's advice stands: let such workers finish with the old client.

## The changed tests

| Test | Verdict |
|---|---|
| `test_generated_reruns.py` | Stricter, since `LEASE_LOST` is no longer excused. |
| `test_twins.py` | The schedules are stricter. The story of an unnoticed twin now also checks the other item. |
| `test_places.py` | The schedules are as strict. A step beside a waiting `receive` had gone, and is back with `take`. |
| `test_leases.py` | An item that must go back because a twin found none had gone. It is back with `take`, in `test_twins.py`. |
| `test_standby.py` | Two coroutines whose grants come in one turn had gone. They are back, unnamed. |
| `test_imports.py` | Stricter for the three lowest layers. It would have missed a cycle between nested packages, and now counts each folder again. |
| `test_ownership.py`, `test_signals_beside_calls.py`, `test_eras.py`, `test_pickling.py`, `test_chains.py`, `test_objects.py` | As strict for what exists. |
| `test_reruns.py` | By their names, the deleted tests are all about releases, confirms or copies. The one that was rewritten is as strict. |
| `ProgramRun`, `Journal` | Stricter, by three excuses. |
| `ItemOwnersTest`, `LeaseStoriesTest`, `PermitStoriesTest`, `CommandsIT` | As strict for what exists. |
| `RerunStoriesTest` | A step beside a waiting `receive` had gone, and is back with `take`. |
| `ReceivingRerunsTest` | Its deletion left no drawn test of keyed takes, which the simulator's steps never make. `TakingRerunsTest` replaces it. |
| The fault suite | No load changed. |

## A failure that stays untraced

`test_a_run_token_comes_before_the_token_of_a_folder_in_the_environment` failed once at a load of 70. It was `muster call` that missed its default deadline of five seconds, with "no node has answered yet",
so no attempt to connect had failed. A cold JVM's TLS handshake on a starved core would fit. But four calls on one busy core, which took up to 19 seconds each, all succeeded. The test is unchanged.
