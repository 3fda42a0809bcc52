# A restart of all under a backlog

`muster faults --only own-type --seed 804534696` restarts six nodes under an open load. On four busy cores, no node opened a link to another for four minutes.
It repeats if eight spinning processes join those cores at the restart: we stopped that run after 140 s with no election.

## The cause

The guess was that clients went from node to node with their backlog, and kept the relays reading. They did go round, about 50 times a second in all. But the nine thread
dumps that we looked at showed the node thread in one other place, `Relay.moveOnFrom`.

The router reports each group that it cannot reach ten times a second, and each report was a task that went through all pending calls. With two dozen groups and
a large backlog, those tasks came faster than they ran. A node with one or two cores has its relay on the node thread, so every step of a dial queued behind them, and
took more than its 2.5 s. The groups stayed out of reach, and so the reports went on.

The lesson is that work which a timer repeats must not grow with the backlog, unless its period does too. The resender had learned that already.

## Three changes

| Change | Test, which failed before it |
|---|---|
| All reports share one pass, and a pass over N calls is followed by N / 200 ms without one. | `RelayOverloadTest.reportsOfStuckGroupsShareTheirPassesOverABacklog` |
| Greetings, and so TLS handshakes, are read on threads that serve no clients. A client's connection then moves to its relay. | `LinksTest.aLinkOpensWhileTheRelaysAreStalled` |
| A client that every node sends on takes its calls round at 10 KB a second, or every 15 s. It still moves at once to a node that wants it. | `HomeNodeTest` and `test_addresses.py` |

With all three and the same spinning processes, elections began about 20 s after the first node's start, and no call failed. That is one run, and the changes were not run apart.

| Not taken | Why |
|---|---|
| A longer limit for dials | The queue of tasks grew without bound. |
| A port of their own for peers | Every deployment's firewall would change. |
| Never moving to a node that sends the client on | Such a node may be only slow, where the present one is cut off. |
| Sending such a node only a few calls | If those all wait, the call that would end their wait is never sent. |

A node with one or two cores still serves clients on its node thread, so its links share that thread's time with them.

## Does it still hang? (C13)

The scenario itself could not tell on three cores of a busy machine. With no spinning process, but a build on the same cores, its seven nodes were overloaded, and it was stuck at "groups split and move", before the restart.

So we ran only the restart. Six nodes of one core each, with 25 groups, took 4,000 calls a second from `muster faults --cluster`. All were killed, and started 15 s later. They shared two cores with the load and the spinning processes.

| Build | Spinning processes | First primary, s | All 25, s | A new client is answered, s |
|---|---|---|---|---|
| 0.4.0, which lacks the three changes | 4 | 113 | 13 of them by 120 | Not by 126 |
| 0.5.0 | 4 | 24 | 26 | 35 |
| This release | 4 | 53 | 58 | 68 |
| This release | 0 | 21 | 36 | 46 |

It hung in neither 0.5.0 nor this release, so nothing was changed. Each row is one run, at a load of 110 to 160, and other tests of ours used the same cores, most heavily in the first and third.
So the times do not compare the releases, and 0.4.0's may be partly starvation. That this release is slower than 0.5.0 is neither shown nor ruled out.
