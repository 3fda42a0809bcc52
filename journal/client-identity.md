# Who a client is, and when it moves

## The problem

A worker can be cloned from a snapshot, frozen for minutes, or run twice, and its node can go silent. Each of these can
double a call or lose one if the client picks the wrong identity for it. All such decisions are in
`io.muster.client.engine`, which has no thread or clock of its own. The choices of identity below were settled by
counter-examples, most of which are now tests; the alternatives were not built.

## Generated ids

| Choice | Alternative, and what breaks it |
|---|---|
| The node makes an id for each connection. A call takes its id when first sent and keeps it. | An id made by the client is copied with a snapshot, and the clones all get one tree index. |
| After 5 s without news of cluster time, the client pings before it stamps a call. | Sending at once and letting the relay turn back a stale stamp. If the connection died in the freeze, the copy counts as sent, can never be restamped, and may be refused as expired. |
| A wait whose caller gave up stays under way, and its result is kept for the next equal await. | Only remembering its number. The floor is then held until the caller awaits again, which may be never. |
| When one unanswered call holds up results for long, the client [reconnects for a new id](exactly-once.md#a-long-wait-holds-the-floor). | Nothing: one endless wait would make groups keep every later result of that client. |

## Named clients

A number is given when the call is made, so that it follows program order and not the network's. A call that ends with no
recorded outcome leaves a gap, and only the same call is accepted until the gap is filled.

- A checkpoint's save is a numbered call, n, that stores n + 1. The first run and a resumed one both go on at n + 1. The
  read in `resume` has no number, or each rerun would shift the rest.
- A checkpoint is refused while earlier calls are under way: a rerun would skip one that never happened.
- A named call that misses its deadline is unknown even if this run never sent it, because another run may have.
- `TOO_LARGE` can come from a relay, unrecorded, or from an object, recorded, and the client cannot see which. It checks
  sizes before sending, so it takes the status as recorded for a first copy and as unknown for a retry. The price is
  that a named client which meets both a reconnect and a full map on one call has to be started again.

## Leaving a silent node

The old connection is kept until another node has welcomed the client, and an answer on it calls the move off. A node
that answered any client of the process in the last 300 ms gets four times the patience.

Two first attempts failed their tests on simulated time:

- Patience doubled with each alarm and fell back with time. With all nodes answering in 900 ms it fell back into the
  next false alarm, and one client opened 24 connections in a minute. Now a slow answer keeps patience raised.
- After a break the given address was under suspicion, so a client went through listed addresses that it could not
  reach, and was still unserved after 6 s. Now a failure at a listed address is followed by a given one.

Three local nodes of 4 cores, 6,000 clients in one process on 8 cores, each adding to one counter in a closed loop. One
run, on a machine that was busy with other work:

| | Worst call | Failed calls |
|---|---|---|
| Steady, 410,000 calls/s | 69 ms | 0 |
| SIGSTOP of a node with 1,991 clients; of another with 3,033 | 705 ms; 709 ms | 0 |
| SIGKILL of a node with 4,501 clients | 316 ms | 0 |

Given one address, the clients connected in 491 ms and spread 2,010 / 1,991 / 1,999.

## Sockets

Against an echo server on 8 cores, with 6,000 callers on 12, on the same busy machine, one run each:

| Calls a second | One lock for queueing and writing | A separate lock for queueing |
|---|---|---|
| Callbacks, 16 connections | 12.7 million | 15.2 million |
| Virtual threads, 16 connections | 380,000 | 980,000 |
| Callbacks, 6,000 connections | 550,000 | 530,000 |
| Virtual threads, 6,000 connections | 440,000 | 450,000 |

A connected client takes about 3 KB of heap.

A process that made one call took either about 200 ms or about 350 ms on Java 17. The JVM's exit waits for threads in
native code, and the I/O thread slept in `select` for 150 ms at a time. With a shutdown hook that shortens the sleep,
seven runs took 157-228 ms, against 173-392 ms for seven run alternately without it.
