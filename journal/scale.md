# Calls on many machines

The machines and the figures are in `docs/scale.md`. Most comparisons here are one run of each side, not three: machines were
scarce. Treat a difference under 10% as noise. For the work from "Questions through junctions" on, no machines could be had at all.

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

Direct connections were tried [on three nodes only](direct-connections.md), so this is arithmetic. Unbatched, a relayed call costs the nodes 6 packets before replication
and a direct one 2. But 6,000 workers would each hold 48 connections, used once a second, so every reply would draw a bare
acknowledgement. Workers' machines, which filled up first, would send more rather than less. And the hot primary would take
60,000 single packets a second at 300,000 calls and 200,000 at a million, past the 140,000 that a machine can echo. Relayed, a
million a second was sustained. With 600 shared connections instead of 6,000, the p50 fell from 29 to 21.5 ms: the clients' own
packets matter as much as the relays'. So relays stay. Direct would save one round trip of three for a lightly loaded cluster.

## Junctions (kept, for more than 100 nodes)

At 1,000 nodes, the hot primary would get 40,000 packets a second from 900 links, on a core that can echo 16,000. `Junctions`
puts the nodes in a square and sends calls along a row and then a column. In the simulator, a primary among 121 nodes hears
calls on 20 links. A junction can lose calls silently, so anything sent again goes directly, and a quiet junction is avoided.
Sixty simulator seeds passed with junctions forced on for three nodes and more.

| 200 nodes of one core, warm | Straight | Junctions |
|---|---|---|
| `mix` at 300,000/s, p50 and p99 | 43, 260 ms | 43-45, 146-160 ms |
| `spread`, closed loop | 240,000/s | 223,000/s |

The tail is better and even traffic 7% worse; the size that they are meant for is untested. They did **not** cut the connections:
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

## Smaller changes

- After a one-way partition healed, calls waited 1.2 s when the node took its groups back. The likely cause is connections that TCP had
  backed off, so a router now drops its links to a primary that was replaced while silent. That fault was not run again.

## The next idea for each miss

| Miss | Next |
|---|---|
| p99 of `mix` | G1 paused for 21 ms at the median, 93 ms at p99, and a call passes three nodes. The longest pauses came as the heap grew into untouched memory. Try ZGC on a heap touched in advance; our two attempts gave no figure. Then fewer packets: send an entry to one backup at once and the other lazily, and let reads share the next write's round. |
| `round`, `hot` | They are 6,000 callers divided by a latency of 25 ms, mostly in the tunnel. Measure on a real network first. |
| Waits over 1 s | Timeouts have been shortened since, and clients try several nodes at once. Repeat the partitions on real machines, with `--record`. |
| Packets for each call | Try junctions at 48 nodes (12 links in place of 47), and a gap of 1-2 ms on replication's links, so that a team's groups share packets. Neither has been measured. |
| Relayed against direct | Still arithmetic at 48 nodes. Commit `7b2cf06` has the trial. |
| Throughput per node at 1,000 | A call takes 8 hops there against 6, on about as many links, so expect about 0.7 at best. A cube would have half the links. |
