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
