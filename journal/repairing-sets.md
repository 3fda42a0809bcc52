# Repairing a failed set

One bad task aborted a set with 399 of 400 done, and nothing could finish it. Workers with different settings wrote into one set unnoticed.

| Question | Chosen | Rejected |
|---|---|---|
| What failed attempts do to a set | It **halts**: it keeps its schedule, its waves and its list of refused batches, and answers `ABORTED` | Ending it and rebuilding a schedule later. An ended set forgets which batches it has refused, so a late `decide` could commit writes that were discarded. |
| Attempts that come while it is halted | Refused, and remembered as refused | Letting them count, which would write after the driver had been told `ABORTED` |
| How a worker names its job | 32 bits of a digest, above the count that every call already carries | A call of its own. That costs a trip for each set, and cannot refuse a worker that names no job. |
| How a body hears of a cancellation | `check()` throws, and that attempt can no longer finish | A flag. A body that returned early on it would count with half its writes, if the set had been reopened. |
| Cancelling a run | Dropping its namespace, which already ends every wait | A new state of a namespace |

Two different jobs pass for one with a chance of one in four billion. In two ninths of the simulator's runs of tasks, one failed attempt halts a set,
and every worker that hears of it reopens it.

## A wrong guess

Keeping the schedule looked safe, but its code had relied on being thrown away. A claim that met the hopeless task halfway left its unfinished lease on
the tasks that it had already taken. No snapshot held that lease, so a replica that was refilled later closed a wave at another time than its
primary. One seed in 1,500 found that the replicas differed (720000596). The claim now takes its lease back first.
