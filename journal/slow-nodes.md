# Slow nodes

A round waits for its slowest node, and Muster knew only nodes that were up or down. In 0.4.0 one delayed, starved, thin or lossy node made
rounds 2 to 10 times as long, for as long as it lasted. Now its neighbours find it, and the directory sets it aside.

## Results

Six nodes with 30 ms between them ran rounds of 180 workers and 16 KiB, on a shared machine. Each figure is one run's median round from 5 s into
the fault, over that before it. The node had work again 7 to 9 s after each fault.

| Fault of one node | Timed on the lane of calls | Timed on the control lane (kept) |
|---|---|---|
| 100 ms of delay | 1.08; with tasks 1.01 | not repeated |
| 5% of packets lost | 0.98 | 1.09 |
| 10 Mbit/s | 1.08 | 1.07 |
| Stopped for 200 ms of every 250 | 1.04 | 0.95 |
| All six delayed, thin or starved; one hot counter | nothing moved | nothing moved |

Three nodes with 71, 88 and 81 workers were joined by three more. A minute later they had 35, 40, 44, 35, 48 and 38.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The statistic | The share of late trips, pooled over the witnesses without the worst | The mean trip. By arithmetic, 5% loss raises it by a third or so, which is within noise. |
| The witnesses | Gossip's neighbours, at most six | All partners, or a sample with links of its own |
| The lane | Control | That of calls. It opened six links outside the grid for each node, which five stories caught. |
| Padding | 10 KiB on the bulk lane, once a period | On every pulse, which would cost about 4 Mbit/s for each busy node |
| A node that is merely busiest | Excused if it moves a quarter more bytes than most neighbours lately have | Moving it, which would move the hot spot |
| Who decides | The node asks, and the directory applies the cap | The node alone, which has no cap |
| Bringing clients back | A neighbour with far more invites some | The clients' own retries, which end after minutes and never find a new node |

## One judge

Faulty links, slow disks and slow nodes each had their own messages and clock. One pulse and its echo now replace seven messages, and `Outliers` gives
every verdict. That saved few lines, because a wrong MTU still needs a verdict for each link.

| Question | Chosen | Rejected |
|---|---|---|
| Links to nodes that are no neighbours | A pulse rides on a packet of work | Padded pulses to all: 6 Mbit/s and 47 more connections for each of 48 nodes |
| A thin link that is fair to each connection | Late padded pulses count if the node moves under half of what its neighbours have | Counting them always, since they wait behind the node's own bulk |
| Padding above 100 nodes | None, so such a link goes unnoticed there | Bulk connections outside the grid |
| A disk three times as slow as its neighbours' | It is named, and gets no primaries | Setting it aside, which would move clients for nothing |
| Disks that are all slow | A sync over 125 ms still makes a poor heir for a period or two | Only comparing, by which stalled primaries would hand groups to each other |
| A cut-off node with no replicas | It hails the directory's nodes once two neighbours are silent | Hailing them always. Three stories caught the links that this opened. |
| Clients' own return | Only for those that prefer their given addresses, which no node knows of | Keeping `Failback` beside invitations |

With invitations as the only way back, two gaps showed. A cold node now says at once that it lacks clients. And invitations are repeated, since clients
that tried a new node too early counted as gone, and left it with none.

## Busy nodes that were blamed

| Load | Before | Change | After |
|---|---|---|---|
| 600 merges of 256 KiB into three links of 100 Mbit/s | 3 of 10 bursts set a node aside | A node is excused while uploads come at two thirds of its neighbours' pace | None of 10 |
| 48 nodes and 3,360 workers on 8 shared cores | One node aside for 7 s in a run of 10 minutes, and none in one of 6.5 | A mild outlier counts half while all are somewhat late | None in 10 minutes |

Those bursts still open up to 166 connections, probably because clients doubt a node whose link loses their pings.

In the last overload run 0.4% of periods were bad, no link was called faulty, and no call failed. But primaries did move: 27 were elected as the load began, and
30 in five later episodes, each undone within about 3 s. In the first run's logs such elections followed a node's silence. Collections alone took up to 300 ms.

Those logs were not kept, so we ran a quarter of that load on 12 nodes and 2 cores for five minutes, with a build that logged each pause and each reason to stand.
All 12 elections fell in the first 20 s, while the workers started. They belong to two episodes, in each of which a follower had heard nothing for the whole 500 ms;
in one, the primary's own clock showed a pause of 495 ms. The short limit of 300 ms also ran out against four other nodes, with no election.
So those elections are the machine's doing, and nothing was changed. The 48 nodes' later episodes, of 4 to 8 elections, each fit one node that lost groups and got them back.

## Who gets a place

On [48 machines](fleets.md), mildly slow nodes held both places. The map now lists each holder's lag, which is the mean excess of its round trips over
others', and a node with twice that lag displaces it. Six processes had one node aside for 28 ms of delay. These are single runs on a busy machine:

| Fault of a second node | Its lag | Round before the change | After it |
|---|---|---|---|
| 100 ms of delay | 99 ms | 1.99 | 1.23 |
| 10 Mbit/s | 363 ms | 4.21 | 1.29 |
| 5% of packets lost | 13 ms | 2.21 | 2.38: it displaces nobody |

The displaced node has work again, so the ratios cannot reach 1. A mean understates loss. A measure of the tail was not tried, since it would also raise the
claims of busy hosts, whose pauses look the same.

| Question | Chosen | Rejected |
|---|---|---|
| The challenger's figure | The median of five periods | The last period, which one pause can fill |
| The holder's figure | A mean over about 10 s, corrected in the map when it is a quarter off | The figure with which it came. Places would go to the worst bursts for good. |
| Small lags | All count as 20 ms | Ratios alone, by which 8 ms would displace 3 |
| A node that lags only with work | Its figure falls three times as slowly after each relapse | Tying that to the hold time, which is longest for the mild nodes |

Four planted bugs each failed a story of `SlowNodeStoriesTest`: no displacing, no margin, no corrections, and no growing memory.

The first story showed a second cause. The delayed node had inherited some of the holder's work, so it moved a quarter more bytes than most neighbours, and
was excused as busy in every other period. That excuse now lapses if every trip is late, the node's thread keeps up, and it used to be prompt at about that load.

On 48 machines, rounds then took about 185 ms against 145 to 180, for both faults of B5. The thin link's onset cost one round of 4.1 s, which was not traced.

## Small lags

On 425 machines with no fault, nodes stood aside 196 times in six minutes. Of 208 verdicts, 161 named a lag under 10 ms. A bad period now counts as the square of
its lag over 12 ms, and at most as one, so 4 ms must last for 16 s. The 12 is about the lag of 5% loss.

That does not stop an overload from moving work. On [48 machines](fleets.md), about eight weak ones took turns in the two places, with lags of 10 to 58 ms. Nodes stood aside
47 times and primaries changed 386 times, though no call failed and no replica moved.

## Other degrees

Single runs on six processes of a busy machine, before that change. Each figure is the median round from 5 s on, over the usual.

| Fault | Ratio |
|---|---|
| 40 ms inward; 400 ms outward | 1.24; 1.04 |
| 30 Mbit/s; 2 Mbit/s | 1.05; 1.04 |
| Stopped for 40 ms of every 80 | 1.05, and it kept its work |
| Stopped for 400 ms of every 1,000 | 1.34, on full cores |
| 20% of packets lost; 1.5% | 0.86; **1.67**, and it kept its work |

**Light loss is missed.** After the change, 3% gave 1.9 and 2.0. And 5% was found in three runs of five; the others gave 1.9 and 2.5, on full cores, and the first of them failed the case for lossy links.
We suspected the new weights, but a trace of one showed that only 9 of 33 periods had counted as bad at all. A node must be late four times as often as the others, and those were
late for 5 to 30% of their trips. The difference does tell them apart: about 19 points at 5% loss, 10 at 3%, and under 0 for sound nodes. A running sum of it is the next idea.
It was not built, because only many machines can show how often it would blame a busy host.
On a quieter machine, that case found the node in six runs of six with the new weights, and in six of six without. With them, two runs had a late round of about 0.9 s.

A resting cluster times nothing, so a slow node can count as sound between two runs. It then has work for the first seconds of the next.

[Light loss](bugs/light-loss-goes-unnoticed.md) and [the taking of turns](bugs/weak-nodes-take-turns.md) were taken up again for 0.6.0.

## A round of nine seconds

On 425 machines one death in five cost a round of 9.3 s. On 36 simulated nodes with junctions and pulled totals, 3 of 31 deaths cost 4.1 to 4.6 s. A pull bears 2 s of silence,
or 5.3 s in the larger grid, unless its own link closes while it is open. For a home that dies between its offer and its total, the junction waits, and then the
primary asks again by itself, in case the junction was at fault.

| Change | Those three rounds, s |
|---|---|
| Before | 4.1 for a crash; 4.6 and 4.6 for a silence |
| A link that closed earlier counts too, and a junction tells the asker of it | 1.4; 4.6 and 4.6 |
| So does a peer that has owed any answer for 1.5 s | 1.4; 2.4 and 2.9 |

Both stories of `DeadSourceStoriesTest` fail without the changes. The machines' logs do not show pulls, so this cause fits their round but is not proved.

## The commit in `explain`

A barrier's round is timed by the log, so a stalled commit used to count as slow workers. It now gets the longest wait of that node's primaries between logging an entry and
applying it. The last arrival's own commit would fall into the next round, and would miss a stall that held up the merges. The sum of all waits would be the whole of a busy round.

## Failover

`bench/disrupt` with `mix --rate 150000 --parked 6000`, in turns on a machine that ran nothing else, and without the AOT cache. Worst waits in ms:

| | 0.4.0 | defb2202 | With clients leaving after 305 ms, not 340 (not kept) |
|---|---|---|---|
| Kill | 265, 176, 215 | 478, 354, 400 | |
| Silence | 639, 535, 565 | 623, 706, 652 | 755, 741, 651 |

Both had got worse. We suspected the flags that inline less, and the relay's new scans for slow calls. [Failover](failover.md#slower-than-040-and-why) has the causes.

## Wrong guesses

- A period was ten timings. A starved node's clock leaves out its pauses, so its periods took 2 s and it missed the 5 s. Periods now use real time.
- Invitations in every period overshot, with 26 clients on a new node whose share was 17. The count that a neighbour reports is a period old.
- Timings began at the start, and doubled an idle node's packets for its first seconds. A cold node now neither judges nor is judged.

## The slow round after a power cut

On 48 machines, 0.4.0 once took 4.2 s for a round some time after a power cut of all, which fitted the timer on which totals were sent again. Totals are
now pulled, and that timer is gone. `RoundWaitsTest` cuts the power of 16 simulated nodes and starts them 0, 40 or 300 ms apart. No later round takes
700 ms. The story was not run on 0.4.0.

One suspect was real. A restarted home guesses each group's primary, and did not send its calls again if the guess proved right, even when the group had been
without a primary meanwhile. A story in `NoReplicasStoriesTest` failed until it did. Whether that was the cause is not known. Only the 48 machines can tell.
