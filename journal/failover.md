# Failover and planned stops

Figures are the worst caller's wait under `mix` at 150,000/s, from `bench/disrupt` on a 32-core virtual machine whose host
took up to 3% of its time. Each is one run. No call failed or was doubled in any.

## A primary that dies

| | Worst wait |
|---|---|
| Killed | 267 ms; 259 ms with 6,000 parties waiting |
| Killed, with every branch compiled (see [collector](collector.md)) | 189 ms |
| Silent, with 6,000 parties waiting | 781 ms |

The aims are 250 ms and 1 s. A survivor throws away some 80 compiled methods at its first failover, which is the part
that is known to be avoidable. The time that the kernel takes to close a killed process's sockets was not measured.

## How much silence means death

Three nodes and 1,000 workers of `round` shared two cores of a busy machine, for 20 s, three times each:

| Heartbeat, limit | Needless elections | Calls a second |
|---|---|---|
| 100 ms, 500 ms (kept) | 0, 0, 0 | 5,500-7,400 |
| 30 ms, 150 ms (commit 1fe72a9) | 28, 16, 28 | 1,900-5,300 |

At 300,000 calls a second, 500 ms caused no election either. It meets the aim, so nothing between was tried.

## Rolling restarts

A stopping node used to refuse calls at once, so its 2,000 clients all waited for new connections together. Now it serves
them while it moves them over two seconds. They go back by themselves after 5 to 10 s, or else the last node to restart
would be left with none. The client remembers its node, so nodes need not compare loads; but a node that is newly added
gets only new clients.

| Version | Worst wait |
|---|---|
| Gradual moves and going back; every branch compiled | 1,242 ms |
| A node that starts far behind also sheds clients and declines primaries until it has kept up for 2 s | 2,380 ms, in a backlog that grew steadily, as the generator's does |
| The same, with the generator on more threads (kept) | 334 ms |

The aim of 100 ms is missed. The peaks come some 15 s after a stop, and while the next node stops: both are times when
load lands on a node that has only just started. Its cold compiler is the suspect; that was not profiled. The next idea is
to warm the call path before the node listens. Joining and draining under load (`disrupt resize`) were not timed.
