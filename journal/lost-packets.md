# Lost packets

## The problem

A node that lost 3% of its packets kept its primaries and clients, and every round took 2.5 times as long. And on [48 machines](fleets.md), one small round in twelve
took 300 ms longer than the rest, which nobody had traced.

Both were repeated on one machine. Each node had a network namespace behind a program that delays and drops packets, and 48 workers ran rounds of 4 KiB.
All shared four busy cores, and each figure here is from one run unless it says otherwise.

## Why the neighbours did not notice

With six nodes 4 ms apart, 3% of loss made rounds 2.6 times as long, and 2.2 times with a limit of 50 Mbit/s as well. The testimonies showed a tenth of the node's
trips late, by a mean of 2 to 5 ms. The control lane always has another pulse or heartbeat on its way, whose acknowledgement gets the lost packet sent again at once. A round's
last packet has none behind it, and waits for TCP's timer of 200 ms. So the pulses measured just the kind of loss that costs nothing. [Earlier trials](slow-nodes.md) had 30 ms between
nodes, where any repair takes long enough to show.

| Option | Verdict |
|---|---|
| Lower the limits for timings | The lossy node was late for 10% of its trips and the others for up to 10%. Nothing separates those. |
| Pulses on a connection of their own, far apart | They would meet the timer, but 3% of so few would take a minute to tell. |
| Each node judges by its own counts of resent segments | It needs no message, but cannot tell its own fault from a network that loses packets everywhere. |
| **Neighbours exchange TCP's counts** | Chosen. The kernel has counted every loss, and a busy process causes none. It needs a message, so it waits for version 7. |

`LostSegments` sums eight periods. Without its worst link, a node must have lost eight segments, 0.4% of all, and four times the share that its neighbours lose elsewhere,
in at least four periods. A segment that arrived twice is not counted, so a host that pauses is not blamed for needless resends. The busiest node is excused as before.
Only the control and data lanes are counted, since other threads own the bulk lane's sockets.

| One node's link | Before: round over the usual | After | Its clients had left after |
|---|---|---|---|
| 3% lost | 2.64 | 0.92 | 3.7 s |
| 3% lost, and 50 Mbit/s | 2.15 | 0.92 | 2.6 s |
| 1% lost | 1.15, with 50 Mbit/s | 0.88 | 2.7 s |
| 3% lost, in a cluster of three | not run | 1.02 | 2.9 s |

On [48 machines](rounds-on-many-machines.md#a-second-set) it found a lossy node in 2.3 s. It has not met losses in switches that are no node's fault.

## One round in twelve

Three nodes ran for 20 s with 0.1% of loss on each node's link. A round counts as slow if it took 150 ms more than the median.

| | Slow rounds | Longest |
|---|---|---|
| 0.6.0, no loss | 1 of 258 | 249 ms |
| 0.6.0 | 12 of 175 | 350 ms |
| The nodes' least timeout at 50 ms | 15 of 298 | 335 ms |
| The workers' too | 0 of 389 | 152 ms |

So a little loss gives just that picture: a round in fifteen is longer by about one timeout. It does not prove that the 48 machines had this cause, and
[a later run](where-the-time-goes.md) there did not show it. I had expected the nodes' timer to give half of the gain. It gave little, so the costly losses seem to be mostly workers' calls.

Nodes and the Python client now set `TCP_RTO_MIN_US`, which Linux has since 6.15. The Java client runs on Java 17, which cannot set it, so the manual gives the setting for the machine.
The last row used that setting; Python's workers were not timed. With 20 ms everywhere, a node that lost 3% and kept its work made rounds only 1.25 times as long. But a peer may
put off its acknowledgement for 40 ms, so by arithmetic every reply to a worker that then computes would be sent twice. Hence 50.

## Losses that timings do show

The simulator's story of a node whose packets are 200 ms late, 2% of the time, took up to 7.6 s to end, where 5 s are meant. The loss held up the testimonies themselves,
so periods with two witnesses counted as good, and each period left out its worst witness, who was often the only one with news. `PacketLoss` takes eight periods' signs together. It needs no
new message, so it also works before an upgrade is finished.

| Rule | Found within 5 s, of 100 timings | Trouble |
|---|---|---|
| Five signs | 100 | It set a node aside when all lost packets, which `nothingMovesForOneSlowLinkOrWhenAllAreSlow` caught. |
| Eight, and four more for each stall elsewhere in those periods | 98 | One needless verdict more than the old rules, in 1,200 s of loss everywhere |
| **Six, and stalls elsewhere remembered for 30 s** | 100 | None more than the old rules, which gave one |
