# Whose is a given-up anonymous arrival?

**Problem.** An arrival whose caller gave up still counts, and the caller resumes it by making the same call again. When parties share a
client, an equal call may also be another party's. Both clients guessed, and each guess had a hole: `bugs/cancelled-task-frees-another-early.md`,
`bugs/arrive-then-wait-passes-early.md`, `bugs/polling-parties-never-pass.md` and the pool of `bugs/shared-client-passes-barrier-early.md`.

## No guess can be right

Thread 1 gives up, and thread 2 makes the same call. If that is one party which has moved, a new arrival counts it twice. If it is a second
party, a take-over leaves it uncounted, or gives it a release that it did not earn. The client sees the same calls in both programs, so it
must get more evidence or refuse.

## The rule

A caller is a thread, a green thread, an asyncio task, or in Python one job of a standard pool. The callbacks of a Java future act for the
thread that made it. One thing is assumed: a caller runs one party of a barrier until it shows otherwise, by having two arrivals at once
or, in Java, by being a pool's thread or arriving from a callback. It is then *shared*.

1. Only its own caller resumes an arrival. A shared caller is refused if one of the client's parties may have passed the round of any
   equal given-up arrival: it was released since, or used `arrive` in a round that is not known to have opened before.
2. Another caller's wait is sent only when it is known not to be from a party that gave up. For that it must not be shared, and its last
   arrival must have been outstanding together with the given-up one, or with the one before of the same unshared caller.
3. Otherwise the wait is held for up to five seconds. Once the arrivals have been resumed, their parties are there at the same time as
   this one, so it is sent. If they are not, it is refused. After a held wait has ended in vain the next is refused at once, or callers
   that always cancel early would never be told.

**Why it holds.** The invariant is that a client's outstanding arrivals belong to different parties. A party makes one call at a time, so
two calls at once are two parties, and rules 2 and 3 send an arrival on no other evidence. So nobody is counted twice. A release goes to
the caller that earned it. Behind a shared caller arrivals may change hands, but only while no party has passed, when all are in one round
and get the same answer. Every wait is sent, resumes an arrival, or is refused within five seconds.

## What else was tried

| Option | Why not |
|---|---|
| Refuse at once, without rule 3 | A straggler that first comes while another party pauses would be refused, though 0.3.0 served that program. |
| Let a lone party move to a new thread while nobody has been released | It cannot be told from a second party, which then hangs. |
| Ignore arrivals that were given up after a held wait was made | The generated schedules counted a party twice, since arrivals change hands behind a shared caller. They are now ignored only for unshared callers. |
| A `ContextVar` as the party | A task gets a copy of its parent's context, so siblings share the parent's value and cannot pass theirs on. The task is noted when `wait` is called instead, which is before `wait_for` wraps it. |

## What is left

Parties that take turns on one thread, and are never at the barrier at once, make exactly the calls of a lone party that repeats its wait.
Refusing those would refuse every repeat. The same holds for a pool that the client does not recognise, where a party that has passed can
also get the release that is kept for the thread. `SharedBarrierTest` has the expected failure.

**Cost.** A lone party that repeats on another thread, in a new task or in a new job of a Python pool is refused. Before Python 3.12 that
includes a coroutine of one's own that calls `wait` under `wait_for`. Parties in a Java pool that share a client can be refused. In
asyncio an arrival takes two more steps of the loop while other calls are under way. No speed was measured.

**Tests.** `GeneratedPartiesTest` and `test_generated_parties.py` draw waits, give-ups (in Python also after the release), `arrive`, deletes
and delays, and run 300 schedules for each use of threads. They passed 10,000 and 5,000 each. `SharedBarrierTest` and
`test_given_up_waits.py` have the stories. The simulator excuses a refusal only while the arrival that caused it is left over.
