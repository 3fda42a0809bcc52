# A run on the status page

## The problem

The page showed the cluster and not the run. It also read each waiting object's status with an ordinary call, so it counted its own
polling as traffic, and a quiet group's clock stood still, so ages did too.

## Round times

| Where to measure | Verdict |
|---|---|
| At the relays, between releases | Every node sees them, but bursts of replies would have to be grouped into rounds, on the hot path. |
| Between any two ends in a namespace | Needs all groups' ends in one place, which a node's metrics do not have. Two barriers in a loop would halve the figure. |
| **In the group, for each object** | Chosen. A barrier or allreduce is timed from its last release, and a set of tasks from its first claim. A barrier with a new name each round shows only its wait. |

Every replica keeps 120 seconds in which rounds ended, for each namespace, outside the snapshot. So the chart survives a failover, which
is when one wants it, and no format changed. A node's metrics count only the groups that it leads, so they add up. Rounds that end within
one period of 2 s keep only their count, sum and longest, which bounds the memory at any rate of rounds.

## Ages

A timer in every group with waiters, or a logged call at each refresh, would move the clocks, but an idle cluster would then sync its
disks for a viewer. Instead a group reports cluster times, and the reader subtracts them from the time on its latest reply.

## Traffic

Not counting `status` calls would hide a worker that polls one. The group's list of waits now carries each status, which also replaced one
call for each object with one for each group. The page asks all groups at once, so one that is down costs only its own part.

## The browser

The page patches its DOM by keys, since replacing it dropped the selection and closed opened lists. The test drives Chromium through its
DevTools protocol with the JDK's WebSocket client. Selenium would need a driver of the browser's exact version, for five commands.
