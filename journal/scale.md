# Calls on many machines

The machines and the figures are in `docs/scale.md`. Most comparisons here are one run of each side, not three: machines were
scarce. Treat a difference under 10% as noise. Two sets of the same machines differed by a fifth or more: on a faster set
than that of `docs/scale.md`, `round` took 100-115 ms and `hot` reached 289,000/s.

[Ways between nodes](ways.md) has since replaced the rules below for changing junctions.

## The problem

A node replicates to a few peers but relays to all of them. At 300,000 calls a second on 48 nodes, each link carries about
130 calls a second, which never batch by themselves. With the default gap tripled, a node that took 6,250 calls a second still
received 23,700 packets and sent 24,000: 3.8 each way for a call, of which its client's connection is at least one.

Muster's threads were not the limit. On a node at 300,000 a second, the node thread used 25-34% of a core, the relays 17-24% and
the log 7%, while the network's tunnel used 100-120%. The hot counter's primary looked like any other node.

## Wrong guesses

- **The first p50 of 30 ms was ours.** A bare TCP echo from a load machine took 23 ms at the median during the run, against 3.7 ms
  idle: with 12 load machines their own tunnels were full. Between two nodes it took 4.7 ms (p99 22). With 31 load machines the
  p50 fell to 22 ms. A first probe had missed the load's window, and seemed to clear the network.
- **Congestion control.** The machines use BBR, but the sockets that we looked at were limited by the application.
- **Pacing would bring the latency down.** It barely moved; see below.

## Pacing (kept)

`LinkPacer` makes a link that has just carried calls wait 50 µs for each busy link. It is off for four links or fewer, so a
cluster of three is untouched.

| 48 nodes, 31 load machines | No pacing | 50 µs |
|---|---|---|
| `mix` at 300,000/s, p50 and p99 | 22.5, 58 ms | 21.4-22.3, 60-102 ms |
| `mix` at 600,000/s | 58.5, 167 ms | 56.3, 143 ms |
| `mix`, closed loop | 294,000/s | 300,000-312,000/s |
| `round` | 185 ms | 152 ms |

It is never clearly worse and perhaps better under more load, and it bounds a node's packets. That is thin evidence. 150 µs was
tried only while the load machines were the limit, and changed nothing.

## Relayed against direct

Commit `d09a18f` has [the earlier trial](direct-connections.md) again: each worker holds a connection to each of 48 nodes, 288,000 in all.
One run of each, on one warm cluster.

| | Relayed | Direct |
|---|---|---|
| `mix` at 300,000/s: p50, p99 | 22-24, 85-123 ms; 21, 50 with junctions | **7.8, 42 ms** |
| `round --one-by-one` | **138 ms** | 534 ms |
| `hot` | **175,000/s**; 280,000 with junctions | 74,000/s |

Our arithmetic had said that direct would lose everywhere, through bare acknowledgements. It was wrong for thinly spread calls, where
direct is three times quicker at the median. But whenever the whole fleet calls one object, that primary's machine must take 6,000
single packets, and the main job does so three times a round. So relays stay. A blend, direct for cold objects and relayed for hot
ones, is the best idea left for `mix`, though its p99 would still be the hot counter's.

## Junctions (kept, for more than 100 nodes)

At 1,000 nodes, the hot primary would get 40,000 packets a second from 900 links, on a core that can echo 16,000. `Junctions`
puts the nodes in a square and sends calls along a row and then a column. In the simulator, a primary among 121 nodes hears
calls on 20 links. A junction can lose calls silently, so anything sent again goes directly, and a quiet junction is avoided.
Sixty simulator seeds passed with junctions forced on for three nodes and more.

| 200 nodes of one core, warm | Straight | Junctions |
|---|---|---|
| `mix` at 300,000/s, p50 and p99 | 43, 260 ms | 43-45, 146-160 ms |
| `spread`, closed loop | 240,000/s | 223,000/s |

The tail is better and even traffic 7% worse. They did **not** cut the connections:
a node held about 510 either way. While the JVMs were cold, calls took over 100 ms, so routers asked primaries directly who leads,
and that opens a link to everyone.

## Questions through junctions (kept)

Now calls, resends, questions and news of primaries all take the junctions. That removes the direct resend, which was what made
a lossy junction safe. In its place, a question shares its way with the calls, so silence shows that the way is bad. The router
then tries the square's other corner every 250 ms, goes directly after 2 s, keeps to the way that answered, and resends what
took the old one. Asking by both corners at once was rejected on paper: an answer by one would hide that calls were lost on the other.

| Simulated, one seed | Before | After |
|---|---|---|
| 121 nodes call one counter and its primary dies: nodes that send to a backup | 119 | 26 or fewer |
| A junction dies: the bound that the test puts on the next calls | 1,200 ms | 600 ms |
| 1,000 nodes, even calls, 11 deaths: a node's peers, mean and most | 59, 88 | 59, 69 |
| The same: worst wait | 1,030 ms | 989 ms |

The simulator has no cold JVMs, so the case that opened 510 links was not reproduced, only its mechanism. Heap was the same on
both sides, 2.4 MB a node at 1,000 with disk and client, so it was left alone. A third of the random simulations now use junctions.

## Junctions for a busy node (kept, from 25 nodes)

Commit `d09a18f` changes settings on all nodes every five seconds, so that one warm run alternates them two or three times. On 48 nodes:

| | Straight | Junctions |
|---|---|---|
| `mix` at 20,000/s: p50, p99 | **5.2, 11 ms** | 7.2, 14 ms |
| At 100,000/s | **8.0**, 21-26 ms | 11.3, 24-26 ms |
| At 300,000/s | 22-23, 64-107 ms | 20-23, **41-51 ms** |
| At 1,000,000/s | 96-122, 600-1,080 ms | **59-67, 143-373 ms** |
| `hot` | 170,000-178,000/s | **270,000-287,000/s** |
| `round`, as calls a second | 298,000-304,000 | 291,000-303,000 |

These are medians of the load machines' figures for each second. All rows but the third also tripled the gap for each link under junctions. That
alone took the p99 at 300,000/s to 51-58 ms, but it did nothing for `hot` and slowed `round` a little, so it was not kept. So a node takes its row's junction from 2,500 calls a second. We chose the rate as the signal, not the latency,
because a node that has switched could not tell from latency when to switch back. On a network with cheap packets the threshold may be too low.

What did not help there:

| Tried | Result |
|---|---|
| A gap of 1-2 ms on replication's links | Up to a fifth fewer segments, the same latency. On three lightly loaded nodes it added 2-3 ms. |
| A least gap of 2.4 or 4.7 ms on every link, since a relay that calls only the hot primary is not paced | `hot` rose from 191,000 to 231,000 and 255,000/s; junctions gave 275,000 without it. `round` did not gain. |
| Six batches in flight for a group, not two | Within the noise |
| A heap touched in advance | Pauses of 3-6 ms once loaded, and a p99 of 85 ms all the same |

**Wrong guess:** a bare echo to one node took 3 ms under load, so we looked for 12 ms in our own code. Echoes between all nodes took
7 ms at the median and up to 28. Syncs took under 2 ms, and the JVM used 0.6 of a core where the tunnel's two processes used 1.1. We had probed a lucky machine.

## One core (gap kept)

On 150 one-core nodes, `mix` at only 100,000/s leaves a tenth of the core idle. The JVM gets a fifth, and the tunnel and its host take the rest.

| Gap for each link; on replication | `mix` at 100,000/s: p50, p99 | `spread --even` |
|---|---|---|
| 50 µs; none | 81-103, 370-529 ms | 197,000-223,000/s |
| 200 µs; none (kept on one core) | 74-89, 251-391 ms | 204,000-242,000/s |
| 200 µs; 4 ms | 74-89, 253-481 ms | 214,000-247,000/s |
| 400 µs; 8 ms | 67-97, 250-637 ms | 200,000-252,000/s |

The JVMs were still warming, which is most of each range. A gap on replication would cost every call on a good network, so it was left out.
At 300,000/s those 200 machines were past their capacity, load machines included: there were hundreds of elections, and links
broke on TCP's limit. The 1,000 machines held that rate, with the hot primary's core full.

## A herd of clients (fixed)

When nothing could reach the hot primary, waits of up to 2.5 s lasted as long as the partition, although the election took half a
second. The samples showed three nodes with twice their packets, and most others with about a quarter fewer. Two of the three were among the addresses
that the clients had been given. We found three causes by reading, and a test reproduces the last two: 803 of 960 clients ended on one node.

- A router sent its clients away after one election timeout without an answer, which a slightly slow election passes. So all nodes did. It now waits half as long again.
- One slow or refused attempt sent a client back to its given addresses. Once a listed node has worked, that takes four.
- The clients of a process share their suspicions. With every node suspect, all chose the one suspected longest ago. They now draw from half.

That fault then cost 0.87 s, and a two-way partition 0.73 s in place of 1.15. The same runs found [a hot group whose move
waited behind a save](images.md), and [a slow disk that was handed its groups back](failover.md).

## Idle nodes (kept)

An idle node's thread woke 80 times a second, at 350 µs each, and the JIT compiler added up to 1.4% for the first minute. With ticks
and heartbeats every 200 ms at rest it wakes 35 times. Among eight nodes on one machine, three that we watched went from
4.1-4.5% of a core to 1.8-2.0% (one run each; a tunnel's cost is not in that). Stopping heartbeats altogether would need a second
way to find dead primaries. The price: the backups of an idle group tolerate a pause of 300 ms in its primary rather than 400.

The new timing exposed an old bug. Forcing recovery on an empty replica could erase the only copy, if an inquiry or a refused
vote from the new era reached its holder before the forced inquiry did. Those messages are now ignored.

## Recording every call (kept)

`bench` alone cannot see a stale answer across load machines, and `faults` records too few calls in one process. So `bench --record`
keeps a few dozen bytes a call, shares the objects out among the parts, and gives each share to the fault suite's own rules.
The record travels through the store, since the parts have no other channel; calls recorded and judged must tally. Wall clocks
were no use, as we skew them on purpose. Bracketing a barrier's opening before and after the run bounds each machine's offset and
drift, to under 4 ms on one machine. Three parts of 4 cores swapped and judged 11.6 million calls in 15 s. The hot counter's
calls all go to one part, which limits a run to some minutes.

## Cohorts on a real network

[Cohorts](cohorts.md) were designed on three nodes of one machine. On 48 they did their own job exactly: a node sent 97 totals a round, about the
number of maps that its 250 merges touch. Small rounds gained a seventh, and a small allreduce took half the time. Large rounds got
worse, and then collapsed: 3.7 s at 64 KiB and up to 24 s at 256 KiB, on machines that were two thirds idle. There were two causes.

- **Totals waited for an entry that never came.** A primary logs held totals only when its last ones are committed, and it noted their
  index after a large run had already been proposed, so one too high. On three nodes some other call always comes soon. Among 48, a
  group with one map hears nothing more until the total's own resend, 4 s later. Fixing that alone took 256 KiB from over 10 s to 3.4.
- **A spoiled sum was made again.** A worker that changes nodes leaves a copy in its old node's total, and a node that changes ways sends its
  totals twice. The primary's sum of many nodes' totals then cannot run. Its senders were told `LATER`, as for an overload, so they paused for
  up to a second and were added up again, copy included. They are now told to come apart, and do so at once. On a second set of
  machines, 256 KiB then took 1.1 to 1.5 s. So the collapse is gone, but large rounds gained nothing here: at either size, two runs of three
  were 15 to 30% slower than the release. A node holds its totals until its last worker is back, so its uploads and its totals no longer overlap; that is our guess at the cause.

**Wrong guesses,** in order: the throttle, a leak in the count of held bytes, room for a total's growth, and impatient clients. All answer
`LATER` or cause copies, and the metrics count those under one name. Clients with a patience of 20 s collapsed just the same. What found the
causes was a counter for each reason, printed each second on each node: the bounces came on all nodes in the same second, every four seconds.

Before primaries waited by count, a setting was changed on all nodes every 3 s within one run. None of these moved a round by more than the noise:

| Tried | 4 KiB | 64 KiB |
|---|---|---|
| As it was | 133 | 356 |
| No junctions; always junctions | 135; 137 | the same; 359 |
| A junction waits a fifth as long; four times as long | 140; 141 | |
| A timed wait at the primary, as in the release; four times as long | | 357; 357 |

Fresh nodes need a minute of large rounds to warm up: that run went from 800 ms to 320. A short comparison mostly measures which side is warmer.

## A thousand machines again

Growth was the success: 170 nodes were healthy 35 s after they were started beside three, and 850 after 67 s. The calls were not better than in
earlier versions, and there was time for only one run of each, on JVMs a minute or two old.

- **The round of 64 KiB collapsed,** as the release's had. The busiest node logged 53 MB a round, where at 170 nodes with a fifth of the workers it logged 3.
  So totals were no longer being added up. We suspect that elections make second copies, which nobody adds up and which then cause more
  elections, but we have no counts to show it. The rehearsal at 170 nodes had no hint of it.
- **The allreduce made two rounds in its measured time.** Six slow disks were logged in that half minute, one of them for 7 s, and 32 changes of primary. Whether the hosts
  or Muster stalled is not known.
- **Evenly spread calls** did as well for each node at 170 nodes (1,100 a second) as at 48 equally cold ones (990), and 620 at 850. The 48 reached 1,570 once warm.

## Keeping a slow primary's load down

Commit `353d4414` answered that collapse with four changes, which were measured only together.

- A junction sends a primary no more totals until it has a receipt for the last, so they are added up however far apart the nodes finish.
- Totals that are sent again are added up too. Before, each went alone to the primary.
- A spoiled sum sends apart only the parts that may be at fault, and a part whose members have all run is not sent again.
- Questions, probes and resets wait longer as the grid widens beyond eight.

On 400 one-core nodes, the worst wait in a round of 64 KiB went from 14 s with 58 elections to 1.5 s with none. The logs are lost, so the
round's median, the number of workers and the number of runs are not known. 850 nodes were not tried again.

## A round's timeline on 48 nodes

Each node printed when, after its release, it saw each step of a round, while settings changed every 2 or 3 s within one run. A row is the median of
about 40 rounds (65 at 4 KiB) of the slowest node's time, in ms. The floor took 164 ms at 64 KiB and 36 at 4 KiB, and its small allreduce 24.

| | Read answered | Last claim | Last total sent | Until all are answered | Until release | Round |
|---|---|---|---|---|---|---|
| **64 KiB of doubles**, as it was | 35 | 129 | 191 | +69 | +6 | 269 |
| Primaries do not wait for the fleet | 35 | 125 | 185 | **+48** | +8 | **246** |
| They wait through a lull of a 16th of a round | 32 | 124 | 184 | +61 | +8 | 252 |
| Of a 64th | 33 | 128 | 197 | +57 | +7 | 264 |
| No wait, and totals go ahead when a quarter are away | 34 | 130 | 207 | +39 | +7 | 260 |
| A 64th, no pacing | 34 | 127 | 199 | +50 | +8 | 264 |
| A 64th, always junctions | 41 | 137 | 192 | +82 | +9 | 282 |
| **4 KiB of longs**, as it was | 20 | 32 | 58 | +15 | +9 | 83 |
| Junctions ask for no receipts | 19 | 30 | 55 | +16 | +9 | **81** |
| No pacing; and no receipts | 18; 19 | 33; 33 | 60; 56 | +17; +16 | +8; +9 | 85; 81 |
| No junctions; and no pacing | 21; 15 | 32; 31 | 61; 66 | +18; +19 | +9; +7 | 88; 94 |
| Totals go ahead | 20 | 34 | 58 | +14 | +9 | 82 |
| Replies skip the junction | 21 | 31 | 57 | +16 | +10 | 86 |

**Why large rounds had become slower than the release.** A primary held large totals until it had counted the whole fleet, or else for a lull. On
three nodes the count always ends the wait. Among 48, most maps get nothing from some node, so the lull ended it, after the slowest node's total. A map
that happened to hear from all waited a quarter of the next round. That is 21 ms, or a twelfth. Now a primary waits only if it counted everyone
in 31 of the last 32 rounds, as a hot map and an allreduce do. Receipts are now only for clusters of over 100 nodes, for a gain near the noise.

**Our guess had been wrong:** that uploads and totals no longer overlapped. Making them overlap shortens the tail by 9 ms and delays the
uploads by 22, since they share the slowest machine's tunnel, and more totals are sent.

## Faults on 48 nodes, and a reply lost on a half-open link

Each fault was made once, at the primary of the busiest object, and lasted 4 s. Under the round of 64 KiB, which took 296 ms, a pause made one
round take 554 ms, a partition 572, a stalled bulk connection 962 and a power loss 568. But three seconds after the partition had healed, when the node
took its groups back, **a round took 4.3 s** and the next 1.1.

Those are the timers of a large total and of a read. The homes had closed their links to the node during the partition, and its log shows that it found some of them
closed only as it began to reply. A home sends again when its own link breaks, and its own had broken long before. Now a primary that loses a
link tells the homes that it has lately replied to, when they next ask who leads. `HalfOpenLinkTest` waited for the timer without that.

Under `mix --record` with shortcuts and 6,000 parties waiting, on the set with a saturated node, each second's worst wait was mostly 120 to 320 ms. A pause
made it 645, a partition 583, a stalled connection 774 and a power loss 913. All 20.5 million calls were right.

With the notice of lost replies, on a fourth set, the partition and its end cost nothing more. But **the stalled bulk connection made a round take 4.3 s,** though both ends
had replaced it within a second. By reading, we found a way to lose a total: a node remembered only the way that it had used last. If the total went through a junction, and the
stall then made the node idle, so that it went back to direct links, the broken link was not blamed. The simulator reproduced that, and a node now remembers
its former way for 2 s. That this was the cause on the real machines is not proven, and they were not tried again.

## The figures of `docs/scale.md`

They are of commit `5f5d28c6`, on one set of machines, apart from the faults under `mix`. The release was not run beside them, so only the trial above
shows what large rounds gained. The sets differ more than that gain:

| ms, with the floor in brackets | First set, with the old wait | Second set | Fourth set |
|---|---|---|---|
| `round`, 64 KiB of doubles | 256 (164) | 288 (228) | 300, 318, 335 (166, 254) |
| `round`, 256 KiB of doubles | | 1,256 (1,114) | 1,476, 1,267 (1,258) |
| `round`, 4 KiB of longs | 82 (36) | 101 | 94, 98, 94 (44) |
| `allreduce`, 64 KiB of doubles | | 127 (220) | 118, 131, 126 (139, 154) |

The bare echo at `mix`'s rate had a p50 of 1.4 to 11 ms, by load machine. Its p99 was over 70 ms even where `mix`'s was 40, so we do not trust that figure.

## The next idea for each miss

| Miss | Profile | Next |
|---|---|---|
| `round`, 64 KiB | A node takes in 30 MB a round and sends 22, where the floor needs 22 and 14. About 6 each way are replication, as a map is logged several times. Cores are 40% busy, and the slowest tunnel sets the pace. | Have each node tell every primary that its totals are complete. A map could then be logged once, with no lull. |
| `round`, 4 KiB | Of 82 ms, the read takes 20 and the claim 28 on the slowest node, the merges 10, and their commit and the barrier 24. | Let a barrier's release carry the read, and have a node claim once for its cohort. |
| `allreduce`, 4 KiB | Not profiled. By its path, it has a junction's hops and a commit more than the floor. | Let a follower release its row, since it knows of the commit as soon as it has the entry. |
| p99 of `mix` | The hot counter's calls, 13% of all, still make eight hops. Nodes are 63% busy. | Send those from a home straight to the primary, paced, in place of the junction. |
| `mix` at 1,000,000/s | The p50 is 79 ms, so calls are relayed. Cores are only half busy, and load machines retransmit up to 280 packets a second. | Measure with more load machines first. |
| `hot` | It is 6,000 callers divided by four round trips. | A junction could send one reply for its whole row. |
| Throughput per node at 1,000 | Each of a node's 58 links carries too little to batch, and a closed loop runs at the pace of the slowest machines. | A cube would have half the links. |
