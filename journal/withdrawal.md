# Withdrawing the waits of clients that have gone

## The problem

A wait is replicated state, and outlives its connection so that a failover loses no place. But then a `take` whose client had
closed swallowed the next item: 100 of 100 were lost. An `acquire` held its permits in the same way.

## A client that closes

It sends each such call again with the flag `WITHDRAW`, and waits up to 2 s. A copy of the call, rather than a new kind of
request, is routed, retried and matched to its record by what exists already, and gets the item if that came first.

An unnamed client's withdrawal is recorded even if the call has not arrived, so "did not happen" stays true. A named client's
must not be, or its rerun would be told `WITHDRAWN` for ever. Its record is vacated instead: a later copy runs afresh.

## A client that vanishes

| Option | Outcome |
|---|---|
| The relay withdraws when the connection ends | A client that moves to another node would lose its place, and a dead home node withdraws nothing. |
| A wait limit that logged copies renew | Simple, but an idle cluster would write and sync for every waiting client each second. |
| Withdraw for good, and have the client make a new call | Needs the same logic in two clients and the Redis port. |
| **A lease that only the primary counts** | Kept. |

The relay resends one of each client's waits every second, while it hears that client's pings. The primary answers from its
record, without the log, and counts the checks since the last copy. After five it logs a lapse. A new primary starts the count
again, and a paused one makes no checks, so no failure of the cluster counts against a client.

A lapse vacates the record, so a wrong guess costs only a place in the line: a worker that thaws sends its copy, which runs as
new. We first meant to delete the record. Then the copy's stamp, by now minutes old, would have been refused as `EXPIRED`. So
the record stays, and its client is remembered for an hour.

Waits on one semaphore are withdrawn from the last to the first. Otherwise removing a large request can grant the permits to the
same client's smaller one behind it.

We long believed that no design could keep an item from a wait in the seconds before its lapse. [The primary can put off the
`put`](bugs/known-dead-taker-loses-item.md). What none can mend is an item that is on its way as its taker dies. Tasks exist for that.

## Connections

TCP's keepalive closes the connection of a machine that has gone, in about 25 s, and is all that a Redis connection has. It
cannot see through a proxy, so the main port also closes a connection after 90 s of silence. With unanswered calls it waits nine
minutes, because a stopped process finds its replies in its socket long after their records have been forgotten.

## What closing still lost

Trials found three leaks. An async client closed its socket with the give-back unsent (29 of 30 items), because it waited only if a
call was already under way. A named client forgot a call at its deadline, so it had nothing to withdraw. And a refused give-back
had no caller to tell. Reading the code found a fourth: a blocking client gave its withdrawal a new request id before it had read its
socket, so an item that had lain there for two minutes was dropped, and the group had forgotten it too.

The rule is now that `close` either holds nothing or raises. We kept the two seconds for withdrawals, but an item in hand gets a
call's whole deadline, since nothing else can recover it. A named client's item is not put back: it is in a record, and a rerun or a twin
would get it a second time. Nor is its lease released, as a twin may be inside the lock.

A fault run then lost 34 items behind a `close` that raised. Two seconds did not cover an outage, and a take whose reply is lost is as
unrecoverable as an item in hand. So any unnamed take or acquire now gets the whole deadline, and an item that cannot be put back comes with
the error. Having the queue take back an item that nobody acknowledged was rejected: a client that got it and died would look the same, and the
item would be delivered twice.

A rerun's `reacquire` can be granted just before its withdrawal arrives. `close` said nothing of that permit, and now reports it like any
named `acquire` that was served. A repeat of the call also waits for the withdrawal's answer, or a late copy could take the lease after its release.

## What the simulator's semaphores found

Short contests for a new semaphore end with a count of its free permits, which only acquires of unknown outcome may lower
(`PermitLedger`). One long contest would not do: after a few deaths every stray permit has an excuse. 20 of the first 80 seeds failed.

| Fault | Fix |
|---|---|
| A lease came for a resumed or named `acquire` as its client closed. The caller was told "unknown", and `close` neither released nor reported it, since the call still had a caller. It was as silent when such a withdrawal got no answer. | The call counts as given up. |
| The `renew` that confirms a resumed `acquire` was refused for want of room, and the lease was forgotten. | The lease is kept, as at a deadline. |
| A refused `reacquire` made a named `acquire` "did not happen" while its lease was held. | The same, and the outcome is unknown. |
| A named client's withdrawal bound no copy, so a late one could run after it. The permits were then held for a rerun, though `close` did not throw. It showed in 2 of 100 seeds, both with faults under way. | The call carries the number of its attempt, which the vacated record keeps. |
| With that fixed, 36 of 5,000 seeds still failed. A named call's deadline that passed during `close` ended its withdrawal too. And a named `acquire` that was given up while being confirmed left a lease unreported. | A withdrawal outlives its caller, and `close` reports such a lease if the client had sent the call twice. Reporting it always was a false alarm for a rerun whose lease had passed on. |
| **Open:** if only the relay sent it twice, and the question that confirms it never arrives, that lease still goes unreported. So does one whose question was withdrawn with the answer `EXPIRED`. | None yet. The relay could hand such a call back, so that the client knows. |
| **Open:** a rerun takes its earlier leases again, and so waits for a later one that its last run still holds, for ever if that has no time to live. | None yet. A semaphore would have to know its holders' names. |

A relay that drops its own pending copy would only have narrowed that gap. One random number for each call would forget an attempt once a second
had been withdrawn, so a client counts up, and a record binds the 256 numbers up to its own. A rerun that falls among them by chance is told
`WITHDRAWN`, and asks again with its next number. The number fits in the record's packed result, so snapshots did not change.

Bugs planted in the semaphore failed these many of ten seeds: one permit too many 9, lease numbers out of order 9, and a grant to a
withdrawn wait 4.
