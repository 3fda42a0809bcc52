# Piles and pulls

## The problem

Three combiners added up merges, each with its own timers. A total was pushed, read, refused and pushed again on a timer.
An allreduce of 48 workers with 16 MiB each took 88 s on 12 nodes at 1 Gbit/s. On full links, 600 merges took up to seven times
as long as bare TCP. Totals stopped at 17 MiB.

All times below are from a machine with a load of 30 to 100 on 32 cores, in one to three runs. The counts are firmer than the times.

## Where a pile lies

The plan was memory off the heap. These are the best of eight times, in ms, for 4,000 merges of doubles into 256 keys by Zipf.

| Kernel | 32 KiB | 256 KiB |
|---|---|---|
| Release 0.4.0 | 12 | 100 |
| Memory segments, without the check for a third layer | 18 | 181 |
| Segments, staged through arrays | 21 | 169 |
| Arrays of 8 KiB that are used again | 9 | 125 |

Without the incubating Vector API, segments are slower. So piles are pooled heap pages, within an eighth of the heap, and share their
kernel with the groups. The kernel had never been the cost.

## When a pile closes

It stays open until it is sent or pulled. A primary keeps two batches under way, and takes a target from all homes at once, so a
slow link or log makes piles larger. That replaced the timed window, the junctions' receipts and the credits for totals.

**Wrong guess: that pulling would make the primary's wait for the fleet needless.** Offers are small, so they should meet. They
did not: a round of 6,000 workers at 32 KiB logged 35.6 MB, against 15.8 before. With `FleetProgress` back, now once for each
node, it logs 16.7. Calls made one by one logged 82 MB when a batch took up to 4 MiB, and 56 when it takes a quarter of what waits, as
against 54 to 59 before. Their round is no faster than in 0.4.0: 739 ms against 777 in one pair, and 432 against 350 in another.

Pushing totals of up to 192 KiB at the end of a round saves a trip, but logged 23 MB against 18. The last home's first message ends
the wait, and its other groups' totals then come too late. It was dropped. Totals of 16 to 64 KiB are still pushed, and can lose the same way.

A cohort gave up on its missing workers after a sixteenth of a round, which is now shorter than a collector's pause. At 32 KiB, 14 of 31 rounds
had such a miss. With a third of a round for the first miss, none of 49 had, and the log fell from 17.9 to 14.2 MB. At 4 KiB the same
change lengthened the round's tail from 17 to 25 ms, so it applies only to large piles.

`CombiningBackoff` stays too. A member that its object refused must come back alone, and only its session can remember that.

## Losses

A pull has no deadline. The asker checks every 200 ms, and a node that is not serving the request says so on both lanes. Each lane is
in order, so both words without an answer prove a loss. A home that has heard nothing of a total sends its members alone, as a probe,
and sends the total again only if none has run.

A client's copy of a call is probed in the same way before it joins a pile. That was not enough on full links, where a third of the
clients change homes. Their originals were in piles that no primary knew of, and the copies spoiled them: 335 members were sent back in one
burst, which took 12.6 s. Large piles are now offered at once, and a probe follows those of its target. Bursts took 7.1 to 8.4 s, and bare TCP 6.1 to 7.8.

That is not settled. In a later sitting bare TCP took 4.5 s, six bursts took 6.9 to 10.9, and one other took 43 s and carried nine times its
bytes. One suspect was that a pull changed its way after a single late check, and so fetched its answer again. It now bears a second of silence.
Four bursts then took 6.6 to 9.0 s, which is too few to show that the collapse has gone. An original can still arrive after its copy, and spoil a pile.
The cause turned out to be [too many senders at once](turns-on-link-and-log.md).

## The large allreduce, step by step

| Change | Seconds a round |
|---|---|
| Release 0.4.0 | 88 |
| Pulls, held piles and both trees | never ended |
| Room is set aside as a call's pieces arrive, and a primary keeps a sum that is put off | 6.6 |
| A result keeps its id while it is on its way; three branches in place of four | 6.3 |
| Branches pull their copy, so that none gets two | 5.9 |
| All junctions are asked at once | 4.5 |

The second row teaches most. A call that is put off gets a grant of room for 1.5 s, and gathering it again took longer, for ever.
The simulator had not shown it, because its totals are gathered within that time. Bytes on each link, sampled every 200 ms, showed the last two.

Each hop still stores a whole part before it forwards it. Pulling in slices might save another second.

## Planted bugs

| Bug | Caught by |
|---|---|
| A pile that is added to another leaves its members behind | 11 stories |
| A pile keeps pointing into the read buffer | 29 stories |
| A party that is in another offer is taken for new | `aPartyThatIsRunAgainFollowsAloneAndSpoilsNoPile` |
| So is one that has counted | `aPartyThatHasCountedIsNotAddedToAPile` |
| Other calls pass held piles | `anyOtherCallOnTheObjectSeesTheHeldParties` |
| A total goes to a new primary without a probe | `aNewPrimaryPullsOnlyTheTotalsThatHaveNotRun` |
| A part is taken both from its junction and directly | `noNodeMovesMuchMoreThanTwiceTheRootOfTheirNumber` |
| A closed pile takes a member | At first nothing; `mergesThatComeWhileATotalIsOnItsWayShareTheNext` |
| The data lane's word alone proves a loss | At first nothing; `aTotalThatTakesManySecondsOnItsLinkIsSentOnce`, once its total took the bulk lane |
| A paused group's "later" settles a pile | At first nothing; `aGroupThatCannotLookForRecordsDoesNotSettleAPile` |
| A takeover passes held piles | At first nothing; `aRerunThatLeavesOutItsHeldContributionIsToldSoAndSpoilsNoPile` |
