# Pledges, and the end of a round

This follows [piles and pulls](piles-and-pulls.md). *Quiet* figures are from three nodes of four cores on a machine that ran nothing else, and *busy* ones
from three nodes of three cores on a shared one. All are of `muster bench round`, with 6,000 workers and doubles, unless they say otherwise.

## Why 32 KiB had become slower

An exact total takes 12 bytes an element, but a pile said that it might take 16. That put 32 KiB of doubles just over the line for bulk. So all
three homes' piles were offered, and none was encoded or moved until the last home had ended. Release 0.4.0 had sent the early homes' totals meanwhile.
Each 48 KiB total was then too small for the log's bulk line, and was copied twice on the node thread.

## Who is waited for

A primary counted the workers that homes spoke for, guessed where one round ended and the next began, and stopped waiting if it often fell short. A second count held
keys that went ahead. These were the ways to replace both.

| Option | Why not |
|---|---|
| Never wait | It logs three times the bytes. |
| The primary asks every home for the key, and each answers when it is done | A slow node with no workers would delay every round. |
| Count workers as an allreduce counts parties | A home whose workers merge nothing never reports, so the guessing comes back. |
| Offer piles when they open, and wait for those that are open | A home with one worker has no pile until it is done. |
| **A home pledges to a group** when it opens a large pile for it, or had one in the last round | Chosen. |

A key is logged once no pledged home can add to it. That takes no count and no number of a round, serves keys that go ahead, and works where a primary hears from only some homes.
Pledges travel at the start of a round and with the totals, so they add no hop. Whether they pay on 48 machines has not been measured.

An allreduce keeps its own rule, since its parties are named and may come seconds apart. `CombiningBackoff` stays too. Only a session can know that its client is replaying,
and probing every named merge instead would double a lone merge's trips.

## What each change gave

| Change | Measured |
|---|---|
| Pledges, the right estimate, sending finished totals of up to 256 KiB, and no copies for the log, together | Quiet, 32 KiB: 134 ms in each of three runs, against 165 to 189 for 0.4.0 in turn. Calls one by one: 315, 207 and 228 against 309, 268 and 278. That build had other changes too. One busy pair against the build before gave 187 against 163, and a later run 135. |
| A pause of a third of a round is borne while over a thirty-second of a cohort is away | Busy, 4 KiB: cohorts were given up on in 3% of rounds, against 41 and 60%. There were 743 totals against 965, and 599 ms of CPU against 647 and 688. Mean rounds were 94 against 101 and 112, but medians 105 against 88 and 95. |
| No wake of the node thread at a release that pledges nothing | An allreduce of 4 parties and 1 KiB, with logs in memory, after 14 s: 0.75 and 0.75 ms, against 1.43 and 0.67 before, and 0.73 and 0.79 for 0.4.0. In the first seconds it is 1.3 to 1.6 times slower than 0.4.0. |
| A merge writes to fewer of its pile's objects | Three threads adding 4 KiB, in turn: 1.7 to 2.3 µs against 2.7 to 3.2. |
| The receiver shares out the log's window, in place of `PullTurns` | Small calls beside 32 streams of 1 MiB: p99 of 29 and 25 ms against 32 and 36, with other changes. |
| Totals that meet no other skip the adders | Not timed alone. |

**Wrong guess: that a larger total could be sent unasked at no risk.** On a slow link the probe that guards against loss overtook it, and had it sent twice.
Holding the probe while the link has a backlog did not help, as bytes in flight are no backlog. The probe now follows on the total's lane.

## What gave nothing

| Tried | Result |
|---|---|
| Joining the homes' totals at 4 KiB: 256 entries for 750 | Busy, in turn within one run: 95.6 ms against 97.7, with a tail of 22.9 against 20.7. |
| Encoding a round's small totals on the node thread | The same run: 96.1, with a tail of 22.2. |
| Four switches in all 16 combinations, at 4 KiB with logs in memory | The tail was 10.3 ms with none. Followers never applying on the node thread added 0.1; encoding and flushing at once 0; the data lane for totals 0.1; joining 1.2. |
| For calls one by one: one batch under way; batches of a twelfth of what waits; both | In turn within one run: 270, 269 and 269 ms against 254. |
| Adding one pile to another by packing it first, which spares 110 lines | Not kept: every batch of small tasks would pay for it. |

## Other types and shapes

One run each, with nodes and 600 workers on the same eight busy cores. In ms, this build against 0.4.0:

| | |
|---|---|
| Sums of 32 KiB: doubles; float32; longs; int32; doubles that are 60% zeros | 33 : 32; 36 : 40; 29 : 25; 22 : 25; 45 : 49 |
| `min` of doubles; `max` of float32; of longs | 27 : 26; 39 : 37; 28 : 28 |
| Doubles of 64; 128 KiB | 63 : 65; 103 : 177 |
| Six workers with 4; 64; 1,024 KiB | 4.5 : 4.4; 6.3 : 5.6; 37 : 45 |
| Allreduce of four parties with 1; 16; 64 KiB, before the wake was removed | 1.7 : 1.4; 2.0 : 1.6; 3.0 : 2.3 |
| The same with 1 MiB, in three sittings | 96 : 84; 47 : 28; 30 : 36 |

## What is left

The quiet round of 32 KiB ends 40 ms after its last merge: 5 to encode, 10 to move and add, and 26 in the log. Nothing can leave earlier, since the rarest of
256 keys gets its last merge late in the round unless workers announce their keys.

At 256 KiB the adders take 200 ms of CPU a round. A primary's encoding and decoding its own pile is about a quarter of that, or 1% of all, and that copy is what it sends
again when another home spoils the sum. So it stays. Adding at the home is bound by memory.

At 4 KiB a merge takes its relay 2.9 µs, of which the arithmetic is a quarter. The rest is spread over some 25 cold objects, none with over 6%.

Calls made one by one fill all twelve cores, and half of that carries 2,100 totals into 1,000. Holding them until every worker is blocked would halve those, but add two ends of a round.

## Planted bugs

| Bug | Caught by |
|---|---|
| A home does not pledge by its last round | `FleetTotalsTest`, `PledgeStoriesTest` |
| Nor when it opens a pile | `totalsOfThisSizeTakeNoTripToBePulled` |
| A pledge with no piles is never kept | `aHomeWhoseWorkersStopMergingHoldsUpNobody` |
| A silent home is awaited for 4 s | `aHomeThatFallsSilentIsAwaitedForAQuarterOfARound` |
| A key that all homes have offered ahead still waits | `AgendaStoriesTest` |
| A probe or a dead member does not end the wait | `AgendaStoriesTest`, `OffersAheadTest` |
| The old estimate and limit | `totalsOfThisSizeTakeNoTripToBePulled` |
| A contribution of another shape is held | `aContributionOfAnotherShapeFailsTheRoundAtOnce` |

`TotalsBesideTasksTest` and `totalsThatTakeSecondsOnTheirLinkAreSentOnce` each failed before its fix.
