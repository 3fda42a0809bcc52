# Calls on many machines

The machines and the figures are in `docs/scale.md`. Most comparisons here are one run of each side, not three: machines were
scarce. Treat a difference under 10% as noise.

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

Direct connections were not built, so this is arithmetic. Unbatched, a relayed call costs the nodes 6 packets before replication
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

## Smaller changes

- An idle node ticks every 50 ms instead of 10. Each tick also woke the log's thread to look at the free space. The
  saving was not measured against the old tick.
- After a one-way partition healed, calls waited 1.2 s when the node took its groups back. The likely cause is connections that TCP had
  backed off, so a router now drops its links to a primary that was replaced while silent. That fault was not run again.

## The next idea for each miss

| Miss | Next |
|---|---|
| p99 of `mix` | G1 paused for 21 ms at the median, 93 ms at p99, and a call passes three nodes. The longest pauses came as the heap grew into untouched memory. Try ZGC on a heap touched in advance; our two attempts gave no figure. Then fewer packets: send an entry to one backup at once and the other lazily, and let reads share the next write's round. |
| `round`, `hot` | They are 6,000 callers divided by a latency of 25 ms, mostly in the tunnel. Measure on a real network first. |
| Waits over 1 s | A client that leaves a silent node can draw another silent one, and each try costs 400 ms. Try two at once. |
| Links at 200 nodes | Ask who leads through the junction, and wait longer before asking directly. |
| Idle CPU | Let an idle team stop its heartbeats and rely on gossip; look at the free space once a second. |
