# Turns

A named worker's records lie in their objects' groups. A rerun's divergent call therefore found no record, and ran. Four releases
guessed which earlier call a rerun meant, and each guess had a wrong answer. Now calls have one series of numbers, and a run makes new
ones only after it has raised its turn in every group and has been given all the records that they count.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What a takeover learns | A count of records | The highest number. It cannot tell a hole among side-by-side calls from a different call. |
| Where turns are drawn | A counter apart from the group's own turn | One field. A late copy of a draw would fence the live run. |
| Counting across splits | Each call names a range of slots, and the home goes on from where the group ended | Whole groups, which counts a splitting group twice |
| Turns after a restore | All start again at 1, and any trace of a name marks it as begun | Keeping the highest. After a salvage, the name's group can be older than the rest. |
| Keys between calls | An exact set of up to 2^20 | A running sum, which a retried step would change |
| Checkpoints at one number | Ordered by a serial | First wins, which loses the saves of a worker that only makes steps |
| Old logs | Hooks into `compat.OldCalls` | A frozen copy of `ExactlyOnce`, about 500 more lines |

The new kinds added 1,052 lines of main source and deleted 54. Moving the old ones added 725 and deleted 593. So the server grew: it must
still replay all that it could do before. A record is still four longs.

## What a takeover costs

`TakeoverCostTest` on 48 simulated nodes, with 192 groups and the directory. Each worker makes one new call. Bytes are summed over all replicas, and the
time is simulated, so it leaves out CPU.

| Workers | Entries | Log bytes | Milliseconds |
|---|---|---|---|
| One first run | 2 | 861 | 8 |
| One rerun | 196 | 79,132 | 21 |
| 4,800 first runs at once | 1,385 | 2.1 million | 16 |
| 4,800 reruns at once | 4,941 | 61 million | 40 |

Batching saves five sixths of the bytes. What is left is the name, in every group. By the charge's formula, each rerun name also keeps
about 220 bytes in every group, which counts against its namespace's quota.

## Rounds

`bench round` with 300 workers and three nodes on four cores, alternating with 0.4.0, on a machine whose load was 25 to 70.

| Median round in ms | 0.4.0 | Now |
|---|---|---|
| 20 s of warm-up | 56, 45, 47, 39, 44, 40 | 53, 58, 58, 45, 60, 56 |
| 45 s of warm-up | 29.6, 30.3 | 29.0, 35.4 |

A round logs 3% less. In the last two pairs the node thread took 4% and 10% more CPU for each call, but so did the log's thread, by 6% and
8%. These runs cannot tell a slower warm-up from noise, and need repeating on a quiet machine.

## Wrong guesses

- Only a chain's first call had the context. The simulator showed its side-by-side neighbour replaying a value from before the run's own step.
- A relay handed any `LATER` for a copy with `EXTEND` back to its client. Every call of a rerun now has that flag, so it does so only once the copy has waited.
- That was taken for the whole cause of a livelock, and was not. A large call under turn 0 took longer to log than its relay waits, and `NOT_YOURS`
  leaves no record for the next copy. Such a call can never run, so it now travels without its arguments.

## Planted bugs

Seeds 1 to 100 passed without a bug. Each bug then got those seeds.

| Bug | Caught by |
|---|---|
| A stale turn runs | Seed 4 |
| Turn 0 runs | Seed 3 |
| A takeover counts nothing | Seed 3 |
| The fingerprint lacks the context and the side-by-side bit | Seed 2 |
| Every run is the first | Seed 4 |
| A split drops the turn | Seed 14 |
| A snapshot drops the turn | Seed 4 |
| Parked waits are not counted | No seed; `TurnsTest` |
| A miss under turn 0 skips the log | No seed; `TurnsTest` |
| A wait keeps its first limit | No seed; `TurnsTest` |
| A group that has just split off is skipped | No seed; `TurnRoundTest` |
| A total with a stale member applies | No seed; `CombinedRunsTest` |
| A takeover ignores a higher floor | No seed. `TurnsTest` asserts it, but was not run with this bug alone. |

The case `rerun-mixes-two-times` now gets `DIVERGED`, and `TurnsTest` and `RerunsTest` stand for it. `rerun-loses-update-under-lock` is refused
at its `acquire`, as in `PermitStoriesTest`. `reruns-chain-ignores-its-limit` passes as written.

## The round on a quiet machine

The timings on a busy machine suggested a loss of up to a fifth. On a quiet one of 32 cores there was none, with turns, leases and eras together
(6ee99ad4). These are medians in ms, of 6,000 workers with doubles on three nodes of four cores, run alternately.

| | 63ffb240 | 6ee99ad4 |
|---|---|---|
| 4 KiB | 72.3, 68.9, 69.4 | 68.4, 65.1, 70.5 |
| 32 KiB | 155.1, 139.9, 139.9 | 136.8, 133.5, 139.1 |

## Clones that share a turn

Clones of a snapshot inherit a named client's turn, so two of them could make different calls under one number in different groups.
The first guard dropped the turn when the wall clock jumped against the monotonic one. That misses a platform that stops or advances both.

| Option | Finds | Verdict |
|---|---|---|
| The clocks alone | Clones whose clocks disagree | Removed |
| A draw of the name's next turn on every new connection (5c38973c) | Clones whose original stopped at the snapshot | Removed. It missed an original that ran on. |
| Asking the old home how far the name has got | Every clone, while that home lives | Not built. A dead home is the usual reason to reconnect. |
| **A takeover whenever a connection breaks** | Every clone | Chosen |

Nothing cheaper can be right unless first runs [pay for it](#groups-that-a-worker-does-not-use). A clone sees just what a worker sees whose home is cut off, and the original's next call may be in any group. The price is that a
worker which reconnects makes no new call while any group is stuck, and keeps 220 bytes in each. It still gets its records, and stays in a wait that is parked.

Most first runs change connections at once, to spread over the nodes, and would all have taken over. So a move that can wait keeps the turn if the old connection echoes
the new one's id. Clones share the old connection, so only one can hear that. A `PONG` would not do, since nodes also send those unasked.

One node of three was killed under `bench round` with 6,000 workers, on 16 cores of a busy machine. Its 2,000 workers share their new homes' rounds of takeovers.

| | With draws | With takeovers |
|---|---|---|
| The worst round, in ms | 386, 361, 412 | 443, 528 |

**A wrong guess.** The first tests tried eight different calls in a row, and passed without the fix: the first fell into the original's own group, and its `DIVERGED` dropped the turn.

## What a first run let go of

| Case | Chosen | Rejected |
|---|---|---|
| An item is released or lost. | The client records it, with the item, before whatever follows. | Recording the release or the receive itself. A worker that died of an exception in its block could then never confirm that item. |
| A set is done and deleted. | Its `DELETED` says so, and a named loop ends as done. | A record for each loop, which costs a call. Telling unnamed workers too, who would go on to read deleted results. |
| A checkpoint is given up and repeated. | An equal repeat keeps its serial. | Counting only successes, which lets a late copy overwrite a different checkpoint. |

## Groups that a worker does not use

A rerun's first new call waits for every group, and a step for the group of its worker's name. `UnrelatedGroupTest` expects both to fail.

**No rule can need only the call's own group.** Take groups A and B that are cut off from each other, with one run of a name on each side. Each makes its
call number 1, or its step `first`, on an object on its own side. Each side sees just what it would if the other run had never begun. So a rule that serves a lone run
on either side serves both of these, and one number or key then stands for two changes. That breaks P3. Any two runs must therefore ask some group in common,
and at least one of these two must wait for a group that it does not use.

| Option | Result |
|---|---|
| A takeover that goes on after 500 ms without a group | Built and run. In `aRerunMakesNoCallInPlaceOfOneWhoseRecordIsOutOfReach`, 4 of 24 reruns changed a counter under a number that already had a record. |
| A majority of groups in place of the name's | Not built. It meets the bound, but every step, and every call's first use of a group, would be written to half of all groups. |
| Registering each range of slots at the name's group, under the run's turn, before its first use | [Built and run](#registration), and not merged. It frees most reruns, but holds up first runs, and trusts one group's memory. |

### Registration

It took about 480 lines on the nodes, and no change to either client.

- A name's own group kept the ranges of slots that the name had not used, up to 16 of them. A name from an earlier release or a backup had none.
- A relay held a call with a turn above 0 until that group had struck out the range of the call's group. It asked once for each connection, turn and group.
  The group refused any turn but the latest, whose takeover might have passed that range by.
- A takeover still asked every group. After a second it did without the unused ones, and let the next round begin.
- A group whose turn had never been raised looked for an earlier release's records under any turn, and not only under the first.

Two of six real nodes were killed under Python workers, which stopped half of the groups. These are the workers that went on, of those whose counters were served, in one run each.

| Worker | 0.5.0 | With registration |
|---|---|---|
| A rerun | 0 of 27 | 19 of 27 |
| A first run, at the counter that it had used | 14 of 23 | 18 of 23 |
| A first run, at a new counter | 9 of 12 | 9 of 12 |

No answer was wrong, and none of 48 reruns that differed made its call. But two simulated stories that pass without registration failed with it, and any fix would fail stories of the same two kinds.

**A first run must wait in place of the rerun.** It had begun, its name's group went down, and it then waited at its first call to a sound group. By the proof above, a rerun
may do without a group only if the first run asks elsewhere before it uses that group. So a fix only moves the wait, though to one group instead of all.

**A group that goes back in time takes other groups' fences with it.** A first run made its call 2 in group B. Its name's group went back to before that registration,
and B went down. A rerun then made a different call 2, which ran. Without registration it waits for B, and gets `DIVERGED`. The rerun sees just what it would if the name had never used B,
so no rule can serve one and refuse the other. Keeping the ranges in more groups only means that more must go back, and more must be up.
This needs one of the cases in which safety is impossible, and a name's group that goes back to before its `begin` gives the same wrong answer today. But registration would widen that from a
worker's first moments to its whole life, whenever the group with the record is a second late.

| Check | Result |
|---|---|
| The unit tests of the state and the node, and the old logs | They passed, once three had been told of the new call and the longer answer to a draw. |
| The simulator's stories | They passed, once one counted the new call. `aRerunMakesNewCalls` still failed, since its name's own group is down. |
| Seeds 1 to 1,000 | In seed 869 a set of tasks did not finish in time. It was not traced. |
| The seeds that once failed | Seed 51391 did not finish its calls, when run the other way. It was not traced. |
| A planted bug, by which a takeover does without any late group | Stories caught it. The first 151 seeds did not, so seeds say little about this rule. |

**A wrong guess.** Takeovers at first went on when a group was reported as stuck. That happens only if none of its replicas answers, so they still waited for a group with one replica left.

**What is left.** No fix keeps both today's answers and today's service to first runs. If the trade is wanted, two things would improve it, and neither was built.
A name from an earlier release or a backup could learn its unused ranges from its first complete takeover, if the name's group drew a new turn as it stored them, so that a late copy did nothing.
And a client could carry proof of its registration, so that a move or a shortcut did not need the name's group again.
