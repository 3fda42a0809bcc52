# A named client has one process, and resumes after a signal

Two of the rules that end release 0.6.0's wrong answers concern only Python. The third, that a named client holds no lease, has an entry of its own.

## One process

### The problem

A named client could be pickled or forked, and its copies made steps under its name. Three things followed.

- A copy could release an item and die, so copies left notes for each other in the cluster, and owned up to records, jobs and tries.
  Six of the README's known issues were about those notes, and each fix in `bugs/` had bred another.
- A checkpoint must not cover a call that a group has lost by going back in time. Forks reported their eras through a shared file. A pickled copy had no way to report.
- A second job that used the same key got the first one's confirmed item, and counted it again.

### Options

| Option | Result |
|---|---|
| Keep copies, for steps only, now that no lease is left | It ends the notes, but a checkpoint would still vouch for calls that it never saw. |
| Keep forks and refuse only pickles | It keeps the shared file, and a program would behave differently under `fork` and `spawn`. |
| Refuse both | Chosen. A job writes one more line, to make its own client. |

Pickling raises `TypeError`. A fork cannot be prevented, so its calls are refused, unrecorded reads and tasks too: one rule is easier to remember than a list.
Closing stays harmless, since a child that exits leaves its parent's `with` block.

With the rule on leases, this deleted `attempts.py`, `items.py`, `release_notes.py` and `fork_results.py`. A first sketch also forbade steps beside numbered calls.
That ends no wrong answer and would break programs, so `context.py` stays, and with it one loud limit: a step that falls inside a loop after 2^19 others.

## After a signal's exception

### The problem

A handler's exception can land after a call has returned, but before the program has left its `with timeout():`. The program takes the call for
interrupted and repeats it, and the client sees an ordinary next call. On 0.6.0, 5 of 290 real signals made a call count twice.

### Options

The figures of the first two rows are from the sketch. Costs are the best of seven runs on a busy machine.

| Option | Result |
|---|---|
| Refuse only after an interrupt that the client saw | 5 of 351 signals still doubled a call. |
| Before each call, wrap every handler in one that counts its exceptions | None of 905 doubled, at 4.8 µs a call. But `getsignal` returned the wrapper, so `asyncio.run` no longer found Python's own handler, and Ctrl-C raised `KeyboardInterrupt` in a coroutine in place of cancelling it. A handler that another installs during a call is missed, and so is any green thread but the first. |
| `signal.set_wakeup_fd` | Not built. There is one such descriptor, which asyncio and Trio use, and it cannot tell a handler that raises from one that sets a flag. |
| `sys.monitoring` | Not built. It needs Python 3.12, and runs at every exception in the process. |
| Wrap the handlers, and also replace `_signal.signal` and `_signal.getsignal` | Chosen, at 3.4 µs a call. None of 351 signals doubled a call. |

The public functions look those two up at each call, so even a reference that a library took earlier goes through them. A handler is wrapped as it is
installed, and everyone who asks is given the object that was installed. `asyncio.run`'s Ctrl-C is then a cancellation, as it is without Muster.

- **Only handlers that raise count.** The sketch counted on entry and took that back on return, for fear that a second signal could skip an `except`. But a handler
  that made a call then saw a raised count. The `except` is enough, since the exception that skips it is counted itself.
- **Only clients that have numbered a call on the main thread are refused,** and then on every thread. A worker that uses only steps, or only other threads, has no call that a signal could hide.
- **The interpreter is asked which thread that is,** by trying to set a handler for `SIGKILL`. Under gevent and eventlet, `threading` takes each green thread for another thread.
- **`AsyncClient` is covered too.** The plan was to leave it out, because wrappers broke `asyncio.run`, and to require Python 3.10 for it instead. But
  a signal just behind an `await` hides a call's outcome in the same way, so `test_resume_after_signal.py` tries both clients. With the rule in force, no version needs to be required.
- **Refusing only an equal call would not do.** A program may repeat a whole block, whose first call is not the last one made.

The tests of both rules also passed on Python 3.9 and 3.14, without gevent and eventlet.

Two limits remain. Handlers that exist before the first numbered call are installed afresh, which undoes `siginterrupt` and a handler that C code has put over them.
An exception that another thread injects comes through no handler, and is not noticed. [An independent check](checking-the-plain-rules.md) later ended the first.

## Workers that 0.6.0 left half done

`test_previous_workers.py` has 0.6.0 write a folder with ten such workers, opens it with this release, and reruns each.

The plan was just to skip the words in an old checkpoint that count a key's spent attempts. That can lose an item. A checkpoint that had no room passed a release
without recording it, and the key's next item was then confirmed under `$again/KEY/1`. A `take` under that key would find no record, take a fresh item,
and never count the confirmed one. So those keys are kept from checkpoint to checkpoint, and a step that has one gets `DIVERGED`.

## Tests that went

`test_retried_jobs.py`, `test_passed_items.py` and `test_items_counted_once.py` tested only what is now refused, as did parts of seven other files.
`test_one_process.py` and the refusals in `test_leases.py` replace them. The generated reruns lost their `receive`, and now ask for a lease in
some runs only, to show that the refusal uses no number and no key. The schedules of twins take their items, and now also check that none is lost.

Five acceptance cases use a named client's `receive` and are now refused: `kin/refused-confirm-gives-item-away`, `kin/rerun-of-released-step-gets-other-item`,
`clients/concurrent-receives-make-rerun-diverge`, `clients/dropped-receive-wedges-named-client` and `clients/lost-step-confirm-doubles-call`.
`test_a_named_client_holds_no_lease_and_its_refusal_changes_nothing` replaces them. The last one's fault can still be reached by a `take`, which
`test_a_steps_lost_confirm_leaves_a_numbered_call_in_doubt` now makes. The recorder `python/lib/reruns.py` repeats calls after `SIGALRM` with no `resume`, and is refused too.
