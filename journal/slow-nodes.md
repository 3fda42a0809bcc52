# Slow nodes

A round waits for its slowest node, and Muster knew only nodes that were up or down. In 0.4.0 one delayed, starved, thin or lossy node made
rounds 2 to 10 times as long, for as long as it lasted. Now its neighbours find it, and the directory sets it aside.

## Results

Six nodes with 30 ms between them ran rounds of 180 workers and 16 KiB, on a shared machine. Each figure is one run's median round from 5 s into
the fault, over that before it. The node had work again 7 to 9 s after each fault.

| Fault of one node | Timed on the lane of calls | Timed on the control lane (kept) |
|---|---|---|
| 100 ms of delay | 1.08; with tasks 1.01 | not repeated |
| 5% of packets lost | 0.98 | 1.09 |
| 10 Mbit/s | 1.08 | 1.07 |
| Stopped for 200 ms of every 250 | 1.04 | 0.95 |
| All six delayed, thin or starved; one hot counter | nothing moved | nothing moved |

Three nodes with 71, 88 and 81 workers were joined by three more. A minute later they had 35, 40, 44, 35, 48 and 38.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The statistic | The share of late trips, pooled over the witnesses without the worst | The mean trip. By arithmetic, 5% loss raises it by a third or so, which is within noise. |
| The witnesses | Gossip's neighbours, at most six | All partners, or a sample with links of its own |
| The lane | Control | That of calls. It opened six links outside the grid for each node, which five stories caught. |
| Padding | None | 8 KiB on the bulk lane would cost about 4 Mbit/s for each busy node, and queue behind a busy node's own data. Not built. |
| A node that is merely busiest | Excused if it moves a quarter more bytes than most neighbours lately have | Moving it, which would move the hot spot |
| Who decides | The node asks, and the directory applies the cap | The node alone, which has no cap |
| Bringing clients back | A neighbour with far more invites some | The clients' own retries, which end after minutes and never find a new node |

`LinkCheck` and the rule for slow disks stay. The scores judge a node against its neighbours, while routing round a wrong MTU needs a verdict on
each link, and a primary does not wait for its own disk. A thin link whose queue is shared fairly among connections would pass the control lane's
trips promptly, and so go unnoticed. That has not been tried.

## Wrong guesses

- A period was ten timings. A starved node's clock leaves out its pauses, so its periods took 2 s and it missed the 5 s. Periods now use real time.
- Invitations in every period overshot, with 26 clients on a new node whose share was 17. The count that a neighbour reports is a period old.
- Timings began at the start, and doubled an idle node's packets for its first seconds. A cold node now neither judges nor is judged.

## The slow round after a power cut

On 48 machines, 0.4.0 once took 4.2 s for a round some time after a power cut of all, which fitted the timer on which totals were sent again. Totals are
now pulled, and that timer is gone. `RoundWaitsTest` cuts the power of 16 simulated nodes and starts them 0, 40 or 300 ms apart. No later round takes
700 ms. The story was not run on 0.4.0, so it does not show that the cause is gone. Only the 48 machines can.
