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
| A second contribution that differs | Refused, by 64 bits for each party: a CRC32C and a CRC32, which the processor computes | Ignoring it, as at first: a job that started over silently got the old totals. A rerun whose doubles differ can call `total`. `CONFLICT` would make a client take a new id or stop. |
| A first contribution that does not fit | Fails the round for all | Refusing only its caller, as at first, left the others waiting for ever. It is the one refusal that has an effect, so the simulator counts it as unknown when several calls fail side by side. |
| A first contribution that is invalid, or gets `FULL` | Fails the round for all, if its PARTY and ROUND can be read | Waking the others and keeping the round open: their `ABORTED` would hide a contribution that still counts. A named party's `NO_ROOM` fails nothing, since its rerun makes the same call. |
| Overflow | The sum wraps, and the wraps are counted once one is possible | 128-bit sums would slow every round. |
| Allgather and broadcast | Rounds of the same object | Types of their own: ranks that called different collectives would wait for ever. A broadcast that does not wait for its receivers could outrun what is kept. |
| Rounds | Numbered by the caller, and independent | One current round. A party that contributes without waiting could not run ahead. |
| Old totals | The highest 64, within 64 MiB and the room that the log entry says is free, above a mark below which no round begins again | Keeping all, or a fixed 64 MiB: totals of 1 MiB take 2 MiB each under G1, and filled a 256 MiB node by round 50. Forgetting without the mark would let a late party open a round that nobody completes. |
| A combined call with a party that has counted | Refused whole, and then run one by one | Subtracting that party's vector, which the combined call no longer has. |

With 6,000 workers and 4 KiB of doubles, one run each on a machine at a load of 30 to 50, the median round was 57 ms for
`bench allreduce` and 248 ms for `bench round`.

Its waits made the simulator's search for a linearization run out of room in 2 of 1,200 seeds. Each `reduce` of unknown outcome
could be unmade, waiting or withdrawn, though nobody can see it wait. The search now takes it for a contribution.

### A round that is used twice

A second job in the first one's namespace sends, for a party whose data has not changed, exactly the bytes that a rerun of that party
sends. No rule at the object can refuse one and answer the other. If every party repeats itself the old total is right, and a party
that does not is refused, so the job as a whole never ends well with a wrong total. But a party with equal data gets the old total.

- Refusing every repeat would remove the fingerprints, but also the unnamed rerun, which is released and which LightGBM's ranks use.
  It would still let a party that is new to a half-filled round complete the first job's.
- Refusing equal repeats once any party's has differed depends on who comes first, and one rank started with the wrong file would
  bar all later reruns.

So a namespace is a run's identity here, as it is for tasks and named clients. The old total is then not a wrong answer, but the one that
a rerun is promised.

### What a trial still found

On nodes of 256 MiB, three Python parties, one of them at fault, came in both orders. Of 28 cases, 10 left the others waiting:

| Case | Now |
|---|---|
| PARTY or PARTIES is no integer | Only ROUND has to be readable. |
| `FULL` for the first party of the first round, when there was no object to tell | The object is made, unless the group is full, where the others get `FULL` too. Making it always would let refused calls fill the reserve. |
| A value of 20 or 40 MiB, which the node turns away unread | The node calls `fail` itself. Passing on the call's start in its place would record another fingerprint than a retry has. A notice from the client would be needed in each client. |

A node that dies between such a refusal and its notice still leaves the others waiting, as does a party that never sends its call.

Loops of 1 MiB ran right for 200 rounds with 2 and 8 parties and for 100 with 32, as did 4 MiB, and six objects side by side.
Named parties that save no checkpoint get `NO_ROOM` in round 49, since each total is a result that a rerun may ask for. The message
now says so. With a checkpoint in every tenth round they ran all 200.

## One rendezvous

`Rendezvous` holds the calls that wait, by round, and releases, withdraws, aborts and saves them for the latch, the barrier and the
allreduce. Each of those only counts parties. One way of counting was not possible: a latch counts names down, a barrier's anonymous
arrival counts only while it waits, an allreduce has many rounds open, and old logs must replay by each one's rules.

## Barriers

The count could have changed through a method of its own, which would have kept `FAILED` for a mistyped count in a later round. But
a coordinator's call races with the arrivals. So each round's first arrival fixes its count, and a mismatch within a round is still
refused. Too many named parties used to be refused by a fixed list of names. Now the barrier keeps each party's last round, and tells
one whose place was taken that the round opened without it.

## A contribution that its client cannot encode

A vector of the wrong type or over the limit never left its client, so the other parties waited for ever. Clients now send `fail` in its place.
`fail` first returned whether it had ended the round, but a chain would then go on as if the party had contributed. Sending the call without its
vector would have lost the reason. So `fail` is a contribution that is always refused, with its reason, by the path that invalid ones already take.
