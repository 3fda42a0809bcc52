# Checking reruns and leases strictly

The simulator's checks had grown an excuse for each guess that the clients made. A failed search was tried again with an assumed wait limit,
resumed arrivals were back-dated, reruns could share permits, and leases were cut to five seconds after seed 306001746. Numbered calls and
leases that expire made all four needless.

## Reruns

| Option | Verdict |
|---|---|
| Keep the mock relay (374 lines) under generated programs | It would need its own takeovers, and has no splits. It would also have missed both livelocks below, which were in the relay. |
| Watch which numbers the replicas run | That trusts the client's numbering. |
| Number the calls as the manual says, and judge only what runs were told and what they left | Chosen. One rule covers faithful and divergent runs: a refusal needs another run's different call at that number. |

## Queues

A take is now two instants, and a request whose grant nobody saw can hide an item for a term. As calls of unknown outcome, such requests
would multiply the orders to search. So the model counts them, and spends one when an item is passed over. The order of parked takers, and the end
of such a request's term, come from what the replicas apply.

## What the seeds found

| Seed | Cause |
|---|---|
| 95, 17 | Only a chain's first call carried the step keys, so a call beside it replayed a result from before its own run's step. |
| 146 | A named take that a delete ended left no record, so a faithful rerun was refused. |
| 61 | Two livelocks of a long call under turn 0. Its relay handed it back whenever its group put it off, and also before a slow `NOT_YOURS` came. |
| 18 | Two eras in one chain's reply shared a label, so a healthy cluster seemed to have gone back. |
| 3, 66 | A newcomer's address, and a member's former one, were refused as strangers'. |

Wrong guesses, all in the checks:

- `runThenGet` looked like a client's bug. It is a numbered read in every run.
- A client cuts a side-by-side block in two where it reads and changes one object.
- A take also asks again when its record is forgotten, which the simulator allows after two seconds (seed 141).

## Planted bugs

Each was planted alone. Without one, those seeds and stories pass. A seed is the first to fail, of 40.

| Bug | Caught by |
|---|---|
| Every run is told that it is the first | Seed 3 |
| A split does not copy turns | Seed 14 |
| A call runs under any turn above 0 | Seed 1 |
| A takeover's count is ignored | Seed 1 |
| A takeover does not ask a group that has just split off | None of 300 seeds; `TurnRoundTest` |
| A run that loses its turn is refused | Seed 1 |
| The side-by-side bit is not in the fingerprint | Seed 17 |
| A broken chain keeps its numbers | Seed 1 |
| A different call after a doubt keeps the turn | Seed 4 |
| Step keys are not in the fingerprint | Seed 5 |
| Keys used in a loop are | Seed 1 |
| The end of a loop is not | Seed 11 |
| A checkpoint stores no keys | Seed 3 |
| `NO_ROOM` uses up its number | Seed 4 |
| A lease lasts half its term | Seed 26 |
| A lease that was granted after a wait never expires | Seed 14 |
| A returned item goes to the back | Seed 14 |
| `size` leaves out leased items | Seed 1 |
| A named take that waits does not ask for its record again | Seed 1 |
| A client returns a grant of any age | Seed 24 |
| Lease numbers are left out of snapshots | Seed 1 |
| A client that gives up goes on renewing | Seed 11 |
| `receive` needs room | No seed; `FullQueueStoriesTest` |
| A take returns its item though the confirm lost its lease | No seed; `VanishedTakerStoriesTest` |
| An item that was confirmed for nobody is not put back | No seed; `ClosingStoriesTest` |
| A chosen term is cut to ten seconds | `PermitStoriesTest`; seeds were not tried |
| A named client may acquire | `PermitStoriesTest`; seeds were not tried |

The Redis port and the command line are not simulated, so none was planted there.
