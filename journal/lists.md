# Lists: a round's calls in the relay and the groups

This follows [cohorts](cohorts.md). Figures are ms of CPU for a round of 6,000 workers and 4 KiB, on three nodes together, unless they say
otherwise. The machine was shared: the same round took from 77 to 199 ms within half an hour. So times say nothing, and profiles were
compared only where the kernel's cost of sending was alike.

## The problem

The nodes took three times the CPU of an unreplicated server, and the aim was one and a half. The plan was that a client registers its
chain's shape and then sends fixed headers, and that a group keeps one record and one waiter for each home.

| Without the compiler | Before | After |
|---|---|---|
| Relays in the kernel | 155 | 156 |
| Relays: replies | 44 | 33 |
| Relays: Netty | 10 | 2 |
| Relays: taking calls, and adding them up | 43 | 44 |
| Applying, without the sums, on all replicas | 74 | 69 |
| The collector | 30 | 6 |
| All, with the same day's changes to totals, values and the log | 560 | 511 |

**The aim was missed by far.** What was gained is hops and log bytes.

## Registered shapes were not built

Parsing, checking and hashing all five calls' headers and names took about 8 of those 560. A shape would save only that, and add a table for each
connection, with a story for reconnects, forks and clones. The relay finds alike calls by comparing bytes that it has just read, which
serves every client and every chain.

## What was built, and what each gained

| Change | Gain |
|---|---|
| A list's member is a row of differences from its neighbour | Under 8 log bytes for 31. One more worker costs a round 77 bytes, where 190 were measured on real machines. |
| A group looks a list's operation up once, and runs a read once | 24 to 15 ms on a lone state, but that was mostly a short read that had not been shared. In a cluster, 74 to 69. |
| Calls are made anew, a page of records outlives a checkpoint, and sessions hold no pointer to a cohort | The collector's 30 to 6. Two thirds of it had been refining the cards of old objects that calls stored into. Not measured apart. |
| Plain sockets are read past their channels, 32 at a time | Netty's 10 to 2 |
| A long result waits for the call beside it | A claim beside the read costs no second write. |
| A slow log that has rested takes a burst of batches | 20 hops to 15.8, on twelve simulated nodes. Three commits need 14. Four batches in flight gave 19.5, and 64 gave 15.8. |
| A dead client's piles stop waiting for their cohort | No members sent back in its story, for 6. It needs no word from the rerun to the old home. A frozen twin still spoils its totals. |
| A repeated result of 24 KiB or more is sent from a file in memory | See below. |

With 30 ms round trips between six real nodes, a round fell from 412 ms to 245. That is the burst and the claim beside the read together.
In one pair of runs at 40,000 calls a second, the nodes' user time for `hot` fell by a sixth, and that for `spread` stayed the same.

| µs to send, and to receive, over loopback | 16 KiB | 32 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|
| Two copies, as before | 9.4, 9.9 | 9.9, 11.0 | 17, 16 | 58, 34 |
| One copy | 8.8, 9.9 | 9.5, 11.0 | 16, 17 | 52, 34 |
| From a file | 11.8, 8.2 | 10.9, 8.3 | 17, 11 | 52, 16 |

So the file helps the receiver, and only on the same machine. A pair of whole rounds could not tell it from noise. It should be
removed if real machines show no gain.

## Wrong guesses

- That reusing calls spares the collector. It was what kept the collector busy.
- That a list would be applied several times as fast once its operation was looked up only once. A member still costs about 0.7 µs. Two fifths
  are misses on some seven lines: the table, the client, its name and its page. The rest is a flat tail of checks.
- That fetching 16 or 64 objects together makes their misses nearly free. Each line still cost 25 to 50 ns, so only touching fewer helps.

## What stands between this and the aim

These are estimates, and none was built.

| Option | Saves | Why not yet |
|---|---|---|
| A loop over columns that repeats the check for a new call | 16 | Exactly-once would be written twice. |
| Named workers as dense rows, with records in slabs by depth | 24 more | Slabs waste room where workers differ, and room is what keeps a node alive. |
| One record and one waiter for a whole list | most of 35 | It needs rosters that stay the same, and must be undone for snapshots and reruns. It does nothing for merges: a worker meets each of 12 groups once in six rounds. |
| A relay that moves a cohort as one, with no object for a worker | 20 to 30 | A second path, which every refusal, limit and resend must leave. |
| An arrival that is logged beside its totals | 4 hops of 16 | The primary would open on a word that is not logged, which its successor may not know when a limit passes. |

The kernel and the adding take about 200, so even all of these leave the nodes near twice the floor. The rest is 768 totals a round on
their way through three logs, and the compiler, which takes as much as everything else for a node's first ten seconds.

One warm run with three cores a node gave this timeline, in ms from the barrier's opening. The last merge was added at 91. The last total
was sent at 97, reached its log at 102 and was applied at 114. The barrier opened at 116, and the first release went 3 later. So totals
take 23 of the 28 ms after the last merge, and the lists of arrivals and reads take 5.

## Planted bugs

Each was planted in a copy, and `RoundStoriesTest` was run.

| Bug | Caught by |
|---|---|
| A list's members are not checked for a record | Nothing at first. A rerun's calls never join a list, so it must be the first run that comes late, as it now does in the twin's story. |
| Only a total's first member is checked; a total ignores turns | The held merge whose run has lost its turn, for both |
| A row never carries its own fingerprint | All 36 cuts of power, by their reruns |
| Members get the first one's wait limit | One member's limit |
| A read's result is kept for the next list | 39 stories |
| A chain goes on when one of its two merges is done | 40 stories |
| A held long result is reused if the next is as long | 38 stories |
| A dead client's piles stay held | Its own story |

`CallListTest` and the simulator's twins also compare each list with its calls made one by one.
