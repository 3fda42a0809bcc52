# The end of a round: limits that were not the cause

This follows [rows](rows.md) and [pledges](pledges.md). A third of a 4 KiB round comes after its last merge. The guess was that some window or limit held the totals back.
**No such limit was found, and nothing was changed.** All figures are from a busy, shared machine with one disk for three nodes. None was repeated on a quiet one.

## Where the time goes

Nodes have three cores, and 6,000 workers send doubles. Each column is one run, and gives the median ms from a step's last event to the barrier's opening.

| Last event | 4 KiB, in a round of 137 | 32 KiB, in a round of 223 |
|---|---|---|
| A merge is read | 30 | 76 |
| A home has encoded its totals | 26 | 56 |
| A primary gets a total or its offer | 23 | 43 |
| It hands totals to its log | 22 | 36 |
| It applies one | 6 | 7 |
| A relay hears of that | 4 | 5 |

So the largest part lies between the log and the last total's being applied. The node threads wait or read for about three fifths of the whole end.
A large frame takes 2 to 3 ms to write and sync, and one in ten takes over 5 to 9.

| Profile, in ms of CPU for a round | 4 KiB | 256 KiB, with 3,000 workers |
|---|---|---|
| Relays; of which sending to workers, in the kernel | 269; 120 | 1,365; about 350 |
| Node threads; of which applying, ticks, snapshots | 92; 23, 10, 9 | 536; 90, 59, 45 |
| The load | 302 | 1,559 |

At 256 KiB, bulk links take 260, logs 258, adders 222 and followers 197. The load spends about 400 on counting zeros, and on checking and copying lent arrays.

## What was tried

Each switch was drawn at random, independently of the others, many times within one run. The effects were fitted together.

| Change, by itself | 4 KiB: 104 ms, standard error at least 2 | 256 KiB: 534 ms, at least 10 |
|---|---|---|
| The log's window is four times as wide, and claims do not narrow it | -0.5 | +5 |
| 16 MiB of finished totals may be under way, for 1 | +2.7 | |
| Batches of totals have at most 256 KiB | +0.9 | |
| The homes' totals are joined | +0.9 | |
| No totals go ahead of the last few workers | -1.2 | |
| No bursts of small batches | +1.6 | -10 |
| Entries eight times as long may be applied on the node thread | +1.2 | |
| A follower may owe sixteen times as much | -2.1 | +6 |
| Naps are four times as long | -3.2 | |
| Snapshots stand still, which only bounds a gain | -4.2 | |
| A relay reads between a release's writes | +7.8 | |
| A relay that sends bulk passes calls on only every 5 ms | | -10 |

Reno for BBR on the links between nodes gave 144 ms against 137, in one pair. Longer naps and rarer snapshots deserve a run on a quiet machine, but neither can halve the round.
Applying a node's groups side by side is still untried.

## Ten minutes

One run of `muster bench round` had 600 workers and 4 KiB of longs. It made 15,130 rounds, with no failed call or wrong answer.

| Minute | 1 | 5 | 10 |
|---|---|---|---|
| Mean round, ms | 39.3 | 39.4 | 42.8 |
| The nodes' CPU for a round, ms | 123 | 113 | 115 |
| Their live heap, MiB | 54 | 54 | 55 |
| The machine's load average | 41 | 37 | 69 |

The tenth minute is within 1.1 times the first. The ninth took 45.4 ms, at a load average of 78.

## Tasks

`muster bench tasks` with 2,000 workers and 4 KiB of longs took 134, 146 and 141 ms a round, with nodes and load on the same eight cores.
Release 0.4.0, in turn, took 160, 149 and 143. So an earlier loss of 7% did not show at this size.
