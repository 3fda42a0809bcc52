# Chains: fewer round trips in a round

Figures are from one 32-core virtual machine, three nodes on 4 cores each and 6,000 workers on 16. Builds ran on its other
four cores, and equal runs differed by a fifth, so the steps below are single runs of 4 s. The alternating runs of the
result are in `docs/performance.md`.

## The problem

A round took 94 ms against a target of 75. Its 30,000 calls each cost a relay about 17 µs, two thirds of it in the kernel,
and the workers as much again. Nothing in Muster's own code could give back a fifth of that. The only large term was the
number of packets: five each way for a worker, of which only two follow any work of the worker's own.

## The options

- **One method that merges, waits and returns the total.** It would have to live in one group, with the barrier and the
  map, and a round has 256 maps. Not built.
- **Calls that name the one they wait for.** Each is a call of its own in the client, so a missed deadline can end the first
  and leave the second under way. An abandoned wait is sent again by itself, and would then arrive before its merge: an early
  barrier. Dropped on paper.
- **A chain, kept.** The client sends several calls in a frame, and the relay begins each when the last has succeeded. Each
  keeps its own number and record, so the groups know nothing of chains, and the relay still holds nothing that matters.
  The client treats a chain as one call with several numbers.

Only named clients may make one. Their recorded failures are the same in a rerun, so the numbers of the calls that were
skipped can be used up too, and repeating a whole chain is always safe. Under a generated id, a call that follows a wait
of minutes would carry a stamp behind its group's horizon. The relay cannot renew it: a copy that it had held for long
could then run after another copy had run and been forgotten.

## What happened

| Step | Median round | Busiest thread |
|---|---|---|
| One by one | 94 ms | none above 65% |
| Chains | 94-97 ms | node thread, 67% |
| Backups apply on a thread of their own | 81-83 ms | node thread, 50% |
| Records without pointers, early replies, and no concurrent refinement | 59 ms | node thread, 55% |

**Chains alone gained nothing**, which we had not expected. They halved the relays' work, but the round had been close to a
second limit all along: every node's one thread applied all 30,000 calls, at 3 µs each. Two thirds of those it applied as a
backup, for which nobody waits. `LazyState` leaves them to another thread, and whoever needs the state first applies what is
owed, so nothing else had to learn of it. The simulator runs that thread too, with long delays.

The steps do not help a program that makes its calls one by one nearly as much, since the relays are its limit. So
`bench round --one-by-one` stays, and the docs give both figures.

## Where a round goes now

From the first release, in ms: half of the workers have their total at 8 and all at 29. Half have their next index at 20 and
all at 41. The barrier opens at 52. Each relay, each node thread and each of the load's threads works for 25 to 30 ms of that,
so there is no one bottleneck left. The slow rounds are those with a collection in the load process, a checkpoint, or a
snapshot. Next: run the two merges side by side, and record a read that 6,000 share once instead of 6,000 times.
