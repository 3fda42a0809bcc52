# Turns on the link and at the log

All runs had eight cores of a machine with a load of 180 to 300. Each figure is one run.

## Full links

600 workers each merge 256 KiB at once, into three nodes with links of 100 Mbit/s. Bare TCP carries those bytes in 4.5 s.

**Wrong guess: that spoiled piles were the cause.** One burst sent no member back, and still took 9.5 s. Each node had invited 200 senders,
whose link queues about 500 packets. So many were lost that peers closed their connections and held elections, clients changed homes, and the
last uploads came seconds after the links had emptied. Copies and spoiled piles followed from that. Probing first copies too was therefore not tried.

| Who may send | Seconds | Bytes sent by workers, as a multiple |
|---|---|---|
| All that the window has room for | 9.5, 24.2, 8.4 | 1.4 to 1.6 |
| A window of half a second's arrivals, or about 24 senders | 9.5, 19.9, 8.4, 5.5, 5.7 | 1.2 to 1.3 |
| Eight senders, and more only while that brings more bytes | 5.0, 5.3, 4.9, 7.2, 7.8 | 1.1 to 1.2 |
| The same, and the number also falls while it is not reached | 5.3, 5.3, 5.5, 5.1, 5.5, 5.7 | 1.1 to 1.25 |

The window is memory, which calls also hold after they have arrived, so the link has turns of its own. A fixed number would let slow senders leave
a fast link nearly empty. A node cannot tell those from a full link except by trying, so `LinkTurns` doubles and halves the number and watches the rate.
Parts of a task's attempt, and frames under 192 KiB, take no turn.

## Small calls beside large merges

`bench spread --workers 32 --objects 100 --rate 2000 --bulk 32` once had a p50 of 50 ms. The log's narrow window had already brought that to 15.
But every group still pulled two batches at once, which then waited for the node's one log, closed. Now a node's groups take turns, and pull only
what the log's window holds, so piles wait at their homes and grow. No rest or timer is needed, and a lone merge does not wait.

| | Small calls' p50, p99 in ms | Bulk, MB/s |
|---|---|---|
| Release 0.4.0 | 9.5, 35; 12.0, 42 | 438; 356 |
| Two batches for each group | 15.5, 47; 14.1, 43 | 338; 370 |
| Two for each node | 14.2, 81 | 499 |
| One for each node while small calls come | 8.7, 59 | 498 |
| Both kinds of turn, as they are now | 9.9, 47; 7.3, 65 | 439; 542 |
| Release 0.4.0, between those two runs | 10.1, 41; 10.9, 39 | 414; 393 |

So the median is back and more bulk moves, but the p99 is worse than before the turns. Why was not found out.

## Planted bugs

| Bug | Caught by |
|---|---|
| A group pulls without a turn | `pilesStayOpenWhileOtherGroupsTotalsFillTheLog` |
| A batch that never ends keeps its turn | `totalsThatNeverComeHoldUpOtherGroupsOnlyBriefly` |
| A closed connection keeps its turn | `aFewSendAtOnceAndTheDeadLeaveTheirTurns` |
