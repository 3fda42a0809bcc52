# Reruns that differ, and outcomes that mislead

## The problem

Version 1 numbered all of a named client's calls in one series, and a group checked a number only against its own
records. A rerun that had its settings cached skipped one read, so every later number was one lower. Its claim went to a
group that had no record of that number and ran afresh, and a batch was lost with no error in 100 runs of 100.

## Identity

The options were judged by counter-example. Only the last was built.

| Identity of a call | What breaks it |
|---|---|
| One series, with reads not recorded | A rerun reads today's value and takes another branch. Skipping an `init` still shifts everything silently. |
| One series for each object, reads included | Skipping a read of the object that is then changed is a `CONFLICT` for ever. |
| Operation and how often it has been made | A merge whose payload differs runs twice, silently. |
| Changes by object; reads by object and the count of its changes | `get`, barrier, `get` with the first skipped: the second gets the total from before the barrier. |
| Changes by object; reads by the number of all changes so far | The same, once a rerun also skips a change. |
| Changes by object; reads by operation and the last change or wait | Chosen. |

Two equal reads with no change or wait between them can only be told apart by counting. A rerun that skips one gets the
first's result. A rerun that makes one more gets the last one's, if the earlier run has gone on to change that object;
without that rule, a debugging read before `set(get() + 1)` ended in `CONFLICT`. That rule would make a first run's read stale if its
own change overtook it, so the client holds such a change back.

A wait for a value moves the anchor although it changes nothing. Otherwise a read after it could be answered from before
it. The price is that when a rerun skips such a wait, its reads see the present state until its next change.

A record's number is a 62-bit hash of the position, so records, waiters, images, splits and restores kept their shape. A
collision needs equal fingerprints too before it can give a wrong answer. Records are no longer added in order.

A throwaway harness applied the rounds of 6,000 workers (claim, two merges into maps drawn from 256, barrier, read) to 16
groups on one thread, with explicit numbers and with positions in turn. The machine was shared with compilers and
simulators, and equal runs differed by a half. The state had the same size either way.

| | Numbers | Positions |
|---|---|---|
| Mean header | 17.6 bytes | 22.1 bytes |
| A call, with a checkpoint every 20 rounds; nine pairs | 485-938 ns, median 691 | 663-1,004 ns, median 726 |
| A call, with no checkpoint in 100 rounds; four pairs | 780-952 ns | 1,106-1,423 ns |

Within a pair, positions took a median of 1.22 times as long. Two remedies were tried, five pairs each. Putting the count
above the hash, so that a claim's record is appended, gave 1.18. Also prefetching the whole page gave 1.05, with one pair
at 1.67. Neither gain could be told from the noise, so neither was kept. They are worth trying on a quiet machine.

## Checkpoints

Counts start afresh at each checkpoint, which bounds the client's tables and lets a group free everything at once. A
first design numbered the checkpoints 1, 2, 3. But a worker that saves by the clock may save earlier in its rerun, and
would then repeat every change that the first run made after that place. So the floor counts changes, and a group
refuses a floor that a change has already reached. Making such a rerun right would need the counts of every object in
the checkpoint.

`resume` without a checkpoint goes back to the beginning. If the first `resume` comes after changes, they may be a failed
attempt or a set-up: going back would swallow a new change, and going on would double a repeated one. So a further change
to one of those objects is refused.

## Version 1's records

A call carries its old number until the first new checkpoint. A half-done worker replays and goes on, and is refused
as soon as a change could be among the old records. Those do not say which were reads, so a worker that makes equal changes
to an object and also reads it is refused even if it is in step. Of 24 workers left half done by release 0.1.0, with and without
checkpoints and rerun with 0 to 5 reads first, 3 finished, 21 were refused, and none ran a call twice. Three of the 21
were in step.

That is now over: such a worker is refused at its first call, and the old number has left the header. The new header has a kind of its own, since
logs of version 2 hold the old one. A client that resumes from a checkpoint of version 1 sends the floor 0, which groups refuse.

## Leases

| A replayed `acquire` whose lease is gone | What breaks it |
|---|---|
| Is refused | The worker can never finish. |
| Is replayed if the first run released the lease itself | The rerun repeats whatever the lock guards outside Muster, without the lock. |
| Gets a new lease | A worker that stores its lease number meets `CONFLICT`. |
| Runs again in the group | A late copy of a packet takes a permit that nobody will release. |
| Is confirmed by the client, which waits for the same lease again | Chosen. It costs a rerun one more round trip. |

Two runs at once deadlocked in nine trials of nine. The slower had taken its lease again when the faster saved a checkpoint,
and its `release` was then refused, by the group as superseded or by its own client as out of turn. A release is safe to make
any number of times, so it now goes under a generated id in both cases.

## Objects that are deleted and made again

Lease and round numbers began again after a delete, so a rerun took over another client's lease, and a kept release passed for
one by the new barrier.

| Option | What breaks it |
|---|---|
| Keep a tombstone for each deleted object | A delete no longer frees memory. |
| Number leases from the group's counter of waiters | Every first lease is arbitrary, and rounds must start at 0 anyway. |
| Compare the barrier's age with the call's stamp | A stamp is up to five seconds old, and the first arrival is what creates a barrier. |
| One number for each group, which a delete raises and a new object starts above | Chosen. A semaphore's leases start there. A barrier adds it to its releases and its status. |

## A namespace's bare name

A straggler that connects by name cannot be told from a worker of the new run. Refusing every bare name would have broken programs
that never use a name twice, so only a name that has been dropped before is refused. The directory keeps 30,000 hashes for
that. `muster call` still takes the newest, as a name is the only handle that its user may have.

## Limits that another run set

A wait's limit is not part of its identity, since callers compute limits from the clock. So a rerun's wait with no limit was
answered with the first run's timeout. It now goes on as a loop would, at the next position. Its later reads must not be the first
run's either. Letting every wait mark all later reads would have undone the rule that a rerun may skip waits, so only the
two rare events do: this one, and leaving a set of tasks unfinished.

A chain with no limit goes on in the same way, from its wait. A rerun that has a limit still meets the recorded one: the first run or a twin may have
acted on it, in groups that the wait's own cannot see.

## Waits that were given up

The first idea was to check every kept result with the object. For a wait that only watches, a fresh call is simpler and
also covers an answer that is still on its way. For an arrival that is still under way on a live connection the check
would be wrong: drivers delete a barrier just after it opens, and a caller that polls with short deadlines would be
told that its release is in doubt.

## Clones

Comparing the wall clock, as the Python client did, misses a clone that sees no gap at all. Giving each id an heir in
the group's state would have been exact, but makes a retry change replicated state. A nonce in the fingerprint needs no
state: a clone's copies can never run under the shared number, so making the call afresh is safe. It adds 4 bytes to a call.

## "Did not happen"

A relay sends calls again without telling the client, so only the relay knows that `NO_NAMESPACE` may hide an earlier
copy. Neither checker could have seen the false claims: the simulator took `NO_NAMESPACE` for unknown, and the fault suite
looked at the status and not at what the caller was told. Both now take the caller's exception at its word.

Five faults were planted in the Java client to see whether the simulator would notice:

| Planted | Seeds that failed |
|---|---|
| `DROPPED` reported as not having happened | 2 of 150 |
| A named arrival at its limit reported so | 44 of 150 |
| A sent call reported so on `close` | 5 of 150 |
| Reads with no anchor | 66 of 150 |
| A given-up watch answers the next | 0 of 150 at first; 7 of 300 once callers made the same wait again after a pause |
