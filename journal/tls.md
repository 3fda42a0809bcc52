# TLS: whose name, and what it costs

## Whose name

Nodes join late and come back at new addresses, and clients learn addresses from nodes. With a certificate for each
address, every such event needs the authority's key and a person. So all nodes share one certificate, for
`node.muster.internal`, from an authority that signs nothing else, and clients verify that name wherever they dial.
The price: one node's key is the whole cluster's. Any node could already forge a group's log, so little is lost.

Clients hold tokens, never certificates, so no client's credential can open a link between nodes.

## What it costs

Nodes use BoringSSL through Netty. The Java client has no dependencies, so it uses the JDK's TLS.

Two three-node clusters, one plain and one secured, on 4 cores a node, with a cold `muster bench` on 8 more. Three runs of
each, alternately, of 8 s with the warm-up. **Other work kept the 32-core machine at a load of 67 to 259 throughout**,
so latencies say little: TLS "won" several pairs. CPU seconds, for the whole run with connecting, are steadier. No run
had a failed call or a wrong answer.

| Workload | | Result | Clients' CPU, s | Nodes' CPU, s |
|---|---|---|---|---|
| `round`, 6,000 workers | plain | median round 530-1,262 ms | 23-35 | 33-42 |
| | TLS | 457-708 ms | 59-71 | 41-53 |
| `mix`, 30,000/s, 50,000 objects | plain | p99 31-3,414 ms | 24-27 | 30-36 |
| | TLS | 19-172 ms | 53-63 | 40-42 |
| `churn`, 250 clients/s | plain | 4,511-4,755 calls/s, p99 20-43 ms | 12-19 | 12-15 |
| | TLS, at first | 0-72 calls/s, p99 39-53 s | 60-67 | 20-78 |
| | TLS, now | 1,348-2,337 calls/s, p99 8.3-9.2 s | 29-32 | 19-22 |

Nodes pay about a quarter more on `round` and `mix`. The clients' extra is about 5 to 6 ms for each connection, which
is what a handshake costs in a cold JVM: connecting 1,000 clients at a time took 5.4-7.2 ms of CPU each for the first
thousand, and 1.9-3.3 ms for the fourth. In a profile, key generation and agreement were the largest part.

## The worst gap: a crowd of handshakes in one process

`churn` collapsed. An I/O thread began up to 1,024 handshakes before it read a socket. Its clients took that for a silent
node and opened more connections, each with a handshake of its own.

| Option | Outcome |
|---|---|
| Begin one handshake a turn, after all other work, and count a handshake's bytes as a sign of life | Kept, in 6168448: the table's last row. An attempt that is overtaken while it waits costs nothing. |
| Offer only TLS 1.3 and one cipher suite | No gain: 2.05 ms against 1.88 ms, one run each. The measured "now" rows had it; it is not kept. |
| Offer only X25519, and save a second key share | 2.10 ms against 2.28 ms, one run each. Not kept: Java 17 can set it only for the whole process. |

Even so, a single cold JVM that was short of CPU could not make 250 TLS clients a second. A fleet pays one handshake in each
process and does not meet this; a process that makes many short-lived clients should keep them instead.

One more thing failed on the busy machine: a command's first handshake outlasted the 2 s that `status` gives a node.
Reading credentials now rehearses the start of a handshake, before any deadline runs.

## On a quiet machine

The rest of `churn`'s gap was the machine's load. With 16 cores for the clients, the same code had a p99 of 8.4 ms at 250 new
clients a second, and kept up with 1,000 at 12.9 ms, after three seconds of compiling (one run each). Sessions were being
resumed already: in a profile, checking signatures did not show, and X25519 was a fifth of the I/O threads' time. So nothing changed.

Two alternating runs of each, of 2 or 3 measured seconds, on one plain and one secured cluster (5bec8bf):

| Workload | Plain | TLS |
|---|---|---|
| `round`, median | 86 and 66 ms | 111 and 85 ms |
| `hot`, thousand calls a second | 518 and 500 | 296 and 275 |

Small calls pay most, since each is a record of its own. The load generator's CPU time also doubled, and which side set the
limit was not found out.

## 6,000 connections at once

`bench/crowd 6000 --secure`, on fresh nodes of four cores, with 60 Python processes on 16 more and nothing else running (4a561d45). The last worker had its first result after
2.4, 2.6 and 2.3 s, and the nodes had spent 24, 26 and 23 processor seconds. So their 12 cores were nearly full. In a profile on a busier machine, 42% of that was
the compiler and 34% the relays, handshakes included. Nothing was changed. The next idea is to have the code compiled before the fleet comes, with ahead-of-time profiles.
