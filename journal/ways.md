# Ways between nodes: a tree for every size, and probes before any change

Figures are counts and times from the simulator, which has no bandwidth and no cold code. None of this has been run on separate machines.

## The problem

At 850 one-core nodes, a round of 64 KiB left the hot primary with 4,276 connections, a full core and groups in term 21.
Each of our answers to slowness added to its load:

| What we did | What it cost a slow primary |
|---|---|
| Messages of 24 KiB or more skipped the junctions, to cross the network once | 850 links, 850 totals in and 850 results out: 54 MB each way for one key |
| After 2 s without an answer, a router dialed the primary itself | Two more links from every node |
| While questions went unanswered the way changed every 250 ms, and each change sent all calls again | Every total once more |
| After 750 ms without the primary's own word, a node sent its clients elsewhere | Every worker's merge once more, from another node |

The root of the last three is that silence cannot tell a broken way from a slow primary.

## What we built

- **Calls keep their way until another proves better.** Silence sends probes of a few bytes along other ways. Calls leave
  theirs only when another has answered, and theirs has not after twice that round trip more. A slow primary answers
  all its probes late, so nothing changes. A detour ends when the usual way answers a probe, with nothing sent again.
- **No way leaves the square.** If both corners fail, a way of two junctions goes along the row, down another column and along the primary's row.
- **Every size takes the way.** A junction adds up large totals as it did small ones, and keeps a shared result, so that it crosses each link once.
- **Clients are sent away** only when no replica answers for 750 ms, no node at all is heard for 400, or the primary has not answered for 5 s.
- **A junction reports a broken link** to the nodes whose calls it passed there, so they need not wait for a timer.
- **A large total is sent again on a timer only after 4 s,** and one that a busy primary put off is added up again on its way.

| One key of 64 KiB, a worker on each of 841 nodes (`TreeStoriesTest -Dwidth=29`) | Before, by arithmetic | Now |
|---|---|---|
| Nodes that send to the primary | 840 | 56 |
| Bytes that it gets, when the totals arrive together | 52.5 MiB | 5.3 MiB |
| Copies of the result that it sends | 840 | 56 |
| Totals sent again while it is 1.4 s behind | | 0 |

From 25 to 100 nodes, large calls still go directly, since a node whose calls average over 8 KiB does not count as busy. A node's
250 merges of a round fall on about 100 keys and a row's on nearly all 256, so a junction would carry most bytes twice.
A result that all read would gain from the tree there too, and is the next idea for B7.

## The same rule mends a small cluster

A probe takes the connection of ordinary calls, and below 100 nodes any peer can be a junction. That covers two faults which had needed
mechanisms of their own (`FailoverWaitsTest`):

| Fault | Before | Now |
|---|---|---|
| Two nodes are cut from each other, and a client cannot move | No answer from that primary's groups | Under 350 ms |
| One connection stalls | 2 s, on real machines | Under 350 ms |

The longest round of 16 nodes, above its normal time (`RoundWaitsTest`):

| | Direct links | Through junctions |
|---|---|---|
| Power loss at a primary | 414 ms | 416 ms |
| A primary that only its clients can reach | 420 ms | 423 ms |
| One stalled connection | 276 ms | 387 ms |

With half of the merges on four maps instead of 32, the first two rows took 667 and 678 ms through junctions. A dead junction is found
by each node only when a call goes that way, which can be a step later than the failover.

Nine real nodes on one busy machine, built to use junctions always, ran `round` with 180 workers and 64 KiB of doubles. The median round took
121 ms, and the longest 567, while one node was frozen for 4 s and another killed. No call failed or was wrong.

## Stalled connections

`TCP_USER_TIMEOUT` also counts the time for which the peer's window is closed, so it ended links whose reader had paused on purpose.
Receipts of our own for bulk packets were rejected on paper: with 56 links sharing one slow machine, a packet takes a second
and would look stalled. Only TCP knows that packets are being lost, so `StallWatch` reads `TCP_INFO`, and closes a socket that has retransmitted twice and
had no acknowledgement for 800 ms. We began with 450 ms, but many senders to one machine can each lose two packets running, and closing
would add to that congestion. So a stall of the bulk connection alone misses the aim of 0.7 s. On real sockets, one with a filter that drops everything was closed,
and one whose reader paused for 3 s was kept. The portable transport has no such information, and relies on the node's own reset after 1.5 s.

## Left

- A proxy that stalls only the bulk connection, while its kernel goes on acknowledging, looked like a paused reader, until [links were checked from end to end](bugs/lost-large-packets-stall-groups.md).
- After a failover each home sends its totals again whole, and no junction adds those up, since some may have run.
- Every node with over 1,000 calls a second reports its load straight to the directory's three nodes. That is one packet in 10 s, but a link from each.
