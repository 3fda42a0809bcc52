# Placing groups on nodes

## The problem

Four wishes pull against each other: an even share for every node (within 20%), little data moved when a node joins, few
distinct peers for each node (so that replication batches, and few pairs of failures stop a group), and replicas in different
zones. The planner also shares a thread with the calls, at 1,000 nodes too.

## Options

Only the third was built; the figures for the first two are arithmetic.

1. **Move single replicas from the fullest node to the emptiest.** It copies the least possible. But a newcomer takes its 12
   replicas from up to 12 groups with different members, so peers drift towards 24 a node, and primaries need a matching of
   their own.
2. **Fixed triples.** Two peers, and perfect when nodes come in threes. A single join or death leaves a triple with four or
   two members, and needs special cases that are worse again with zones.
3. **Teams.** Each node owns an equal number of groups and has one pair of backups for all of them; each node backs two
   teams. Balance of primaries, of replicas and of ranges then follows from one count, and peers are bounded by construction.
   Teams are repaired by local search on a cost (shared machine, shared zone, teams backed), which makes triples whenever
   nodes come in threes. Groups change owner as seldom as possible, to the team that holds most of their replicas already.

All groups have one size, and all are halved when they cannot be shared within 20%. Splitting only a few would keep their
number at four a node, but then a count no longer measures a range. The price is a step: the 49th node takes a cluster from 192
groups to 384, and the 1,001st from 4,000 to 8,000.

## What it moves

The planner alone, with moves that finish at once. "Copied" is a multiple of the changed nodes' fair share; below 1, the
newcomers got a little less than the mean. "Uneven" is the worst node's distance from the mean in replicas, primaries or range.

| Change | Copied | Most peers | Replica sets | Uneven |
|---|---|---|---|---|
| 3 to 4 | 1.00 | 3 | 4 | 0% |
| 3 to 12 | 1.00 | 2 | 4 | 0% |
| 3 to 48 | 1.00 | 2 | 16 | 0% |
| 36 to 48, with or without 3 zones | 1.00 | 2 | 16 | 0% |
| 48 to 49 | 1.23 | 3 | 19 | 11% |
| 48 to 49, 3 zones | 1.15 | 8 | 20 | 19% |
| 48 to 49, 4 zones | 1.91 | 5 | 21 | 11% |
| 900 to 1,000 | 0.83 | 3 | 336 | 17% |
| 3 to 48, one at a time | mean 1.18, worst 1.58 | 6 or fewer | | 20% or less |
| 1 of 48 dies | 1.83 | 4 | 19 | 22% |
| 16 of 48 die (a zone) | 1.00 | 3 | 32 | 0% |

A single death is the weak case: the dead node's own groups move whole to other teams, which is what keeps peers few.

## Wrong guesses

- We expected four peers at most. A node is in three teams, so it is six; the first property test said so.
- Teams alone fail when zones differ by one node. With 17, 16 and 16, the newcomer backed no team and held 70% less than the
  mean; after one death among 48, a node was 55% off. A last pass now hands single replicas over. Aiming for 15% gave 10 peers
  in the first case, and aiming for 20% gave 8, so we aim for 20%.
- A node that was given up and came back at a new address was never heard: its request named a stale entry, and the newer map
  was sent to its old address. Its neighbours now make the request for it.
- With watchers only from the hashed rings, a node that joined a cluster of three could displace a watcher of the dead node it was
  meant to replace, and repair took 34 s. Up to seven nodes now all watch each other.

## The directory's work

Suspicions and loads go to the directory's replicas as plain messages that expire, never through its log, so an idle or merely
busy cluster writes nothing there. Each entry of the map carries the version that changed it, so any node can make a delta for any
older version without a history. Real housekeepers on a fake network, three zones, moves of about 300 ms a replica:

| Nodes | Idle messages a node a second | Event | Until settled | Calls to the directory | Replicas copied |
|---|---|---|---|---|---|
| 48 | 5.8 | join (halves every group) | 11 s | 294 | 29 |
| | | death | 35 s | 57 | 21 |
| | | zone lost | 340 s | 377 | 208 |
| 201 | 6.0 | join (halves every group) | 12 s | 996 | 29 |
| | | death | 36 s | 49 | 21 |
| | | zone lost | 311 s | 757 | 818 |
| 999 | 6.0 | join (halves every group) | 20 s | 5,093 | 29 |
| | | death | 41 s | 43 | 21 |
| | | zone lost | 351 s | 3,137 | 4,039 |

The times include the grace periods of 30 s and 300 s. The map is what grows with the cluster: 120 KB encoded at 999 nodes and
4,000 groups, on every node.

A plan is worked out in steps, one a tick. At 999 nodes the longest step took this much CPU time, in the first and the third
run in one JVM: a join that halves every group, 25 ms and 7.6 ms; a death, 11 ms and 3.5 ms; a lost zone, 5.7 ms and 3.3 ms.
Whole plans took 10 to 66 ms. The aim was a few milliseconds a step, which cold code and 8,000 groups miss.

## Whole nodes in the simulator

`ScaleTest -Dnodes=N` runs the shipped nodes, with replication and disks, in three zones and with no objects. The grace periods are
3 s and 30 s, and the times below include them. Each figure is from one run. Heap is the JVM's, divided by the nodes, and includes
each node's simulated disk.

| Nodes | Idle packets a node a second (most) | Idle bytes a node a second | Heap a node | Of which disk | Map |
|---|---|---|---|---|---|
| 48 | 53 (56) | 3,155 | 0.4 MB | 0.05 MB | 8 KB |
| 200 | 54 (71) | 3,155 | 0.7 MB | 0.1 MB | 37 KB |
| 1,000 | 54 (76) | 3,154 | 2.3 MB | 0.4 MB | 201 KB |

Idle traffic is flat, and an idle directory logs nothing. Memory is not flat: it grows by about 2 KB for each node in the cluster,
most likely because every node holds the whole map. The map's size is taken after a join that halved every group.

| Nodes | Event | Until settled | Directory's log entries | Map versions | Sent by each node, idle traffic included |
|---|---|---|---|---|---|
| 48 | join (halves every group) | 11 s | 165 | 220 | 80 KB |
| | death | 12 s | 49 | 48 | 84 KB |
| | zone lost | 46 s | 443 | 442 | 286 KB |
| 200 | join (halves every group) | 13 s | 367 | 841 | 127 KB |
| | death | 12 s | 39 | 39 | 78 KB |
| | zone lost | 48 s | 1,425 | 1,546 | 373 KB |
| 1,000 | join (halves every group) | 20 s | 442 | 4,030 | 424 KB |
| | death | 26 s | 65 | 50 | 167 KB |
| | zone lost | not measured | | | |

At all three sizes, with the directory's three nodes switched off, a new client's call was answered, and so was the next after
that group's primary died too.

With exactly three zones, a long history of joins and deaths leaves up to 13 peers on a node; with four or six zones, 6.

## On real processes

One 32-core machine that was busy with other work, so the latencies are upper bounds. No run had a failed call or a wrong answer.

| Run | Until healthy | Worst call |
|---|---|---|
| 3 to 12 and back; `hot` at 10,000/s | 14 s; 20 s of moves to drain | 131 ms |
| The same; `hot` at 40,000/s with 5,999 parties waiting, twice | 13 s and 16 s; 21 s and 22 s to drain | 294 ms and 541 ms |
| The same under `round` and `mix`, killing three nodes on the way, one for longer than its grace | | 1,038 ms |
| 3 to 4 and back; `mix` at 150,000/s on 3 million objects, twice | 9 s each; 9 s and 10 s to drain | 465 ms and 420 ms |
| 3 to 48 on 20 cores; `mix` at 10,000/s on 3 million objects | about 60 s, with 12 replicas and 4 primaries on every node | 2,370 ms |

The aim of 100 ms for the worst call is not shown. In these runs, seconds with no move under way also had calls of 100 to
290 ms. Two spikes did repeat at 40,000 calls a second: 230 to 380 ms while the groups were first split, and 210 to 290 ms while
the hot group moved onto the nodes that held the callers' connections. We have not found their cause.

## Growing in stages

From 3 nodes to 850, the planner first split the 12 groups into 3,072 on the founders, which took three minutes on one core each. Three
senders then moved about one group a second: an hour in all.

| Option | Outcome |
|---|---|
| More moves at once for small groups | Not built. The founders would still run 3,072 replicas each, and send them all. |
| Double the nodes at each stage | Not built. It takes nine stages, and each waits several times for the map to spread, at about a second a time. |
| **Up to six times as many at each stage** | Kept. A stage splits only until its nodes have one group each, since the number of moves is what costs. |

`GrowthTest -Dnodes=850` was healthy after 62 simulated seconds, with 49 replicas on a founder at most. The last stage took 27 s of that.
Stages were then of any size, and 100 nodes showed the flaw: founders kept two groups where the others got one, and so had 192 to send in the
next stage. A stage's size now divides the groups evenly, and the 850 take 50 s. The simulator charges nothing for computing, so real machines will be slower.

Each stage copies most of the data again, but the first stage's senders set the pace as before. Up to 48 nodes there is one stage, as there was.
