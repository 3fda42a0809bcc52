# Allreduce, and barriers for a changing fleet

## The problem

Looping merge, barrier and read on one key gave a wrong model in 3 of 3 runs with kills: a fast worker's next merge reached a
slow worker's read. It also takes three replicated steps where one would do. And a barrier's fixed count and parties left
no way to finish a run whose fleet was capped or changed.

## Allreduce

Only the chosen design was built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who is a party | A number below the count | Text, as at a barrier. A round needs a bit for each number, and a combined call two bytes. |
| A second contribution that differs | Refused, by a 32-bit CRC for each party | Ignoring it, as at first: a job that started over silently got the old totals. A rerun whose doubles differ can call `total`. `CONFLICT` would make a client take a new id or stop. |
| A first contribution that does not fit | Fails the round for all | Refusing only its caller, as at first, left the others waiting for ever. It is the one refusal that has an effect, so the simulator counts it as unknown when several calls fail side by side. |
| Overflow | The sum wraps, and the wraps are counted once one is possible | 128-bit sums would slow every round. |
| Allgather and broadcast | Rounds of the same object | Types of their own: ranks that called different collectives would wait for ever. A broadcast that does not wait for its receivers could outrun what is kept. |
| Rounds | Numbered by the caller, and independent | One current round. A party that contributes without waiting could not run ahead. |
| Old totals | The highest 64, within 64 MiB, above a mark below which no round begins again | Keeping all. Forgetting without the mark would let a late party open a round that nobody completes. |
| A combined call with a party that has counted | Refused whole, and then run one by one | Subtracting that party's vector, which the combined call no longer has. |

With 6,000 workers and 4 KiB of doubles, one run each on a machine at a load of 30 to 50, the median round was 57 ms for
`bench allreduce` and 248 ms for `bench round`.

Its waits made the simulator's search for a linearization run out of room in 2 of 1,200 seeds. Each `reduce` of unknown outcome
could be unmade, waiting or withdrawn, though nobody can see it wait. The search now takes it for a contribution.

## Barriers

The count could have changed through a method of its own, which would have kept `FAILED` for a mistyped count in a later round. But
a coordinator's call races with the arrivals. So each round's first arrival fixes its count, and a mismatch within a round is still
refused. Too many named parties used to be refused by a fixed list of names. Now the barrier keeps each party's last round, and tells
one whose place was taken that the round opened without it.
