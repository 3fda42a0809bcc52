# Light rounds

## The problem

The user's 48 nodes have 125 workers each. At that load, a round of 375 workers with 4 KiB on three nodes took 14 ms, and the aim is 10.5, which is twice JRaft's speed.
An allreduce of 4 parties and 64 KiB took 2.4 to 3.5 ms, and the aim is 2.3. In both, the cores are half idle while steps wait for each other.

| A round of 375 that took 13.4 ms | Ends at |
|---|---|
| The workers have their totals | 2.4 |
| Their claims are answered | 5.5 |
| The homes have sent 330 totals | 6.8 |
| Those are applied, and the last worker arrives | 11.2 |
| The barrier opens | 12.3 |
| The logged read is answered | 13.4 |

A sync takes 0.44 ms, but a commit takes 1.1 to 1.4 as a relay sees it, because it wakes nine threads in a row, each from a halted core. Four commits of 0.8 ms, the sockets' work
and 2.5 ms for the totals come to about 9 ms, so that is this design's limit.

## What was tried

Settings took turns within one run, on three nodes of four cores with the workers on 16 others. A figure is the median ratio over 5 to 7 turns, and each run gives one. Differences under 0.04 mean little.

| For the round of 375 | By itself | Kept |
|---|---|---|
| Quick slices of entries share a turn | 0.95, 0.97 | Yes |
| Totals make entries three times as long | 0.97, 0.96 | Yes |
| The node thread polls while rounds take under 25 ms | 0.92, 0.91 | Yes |
| **Those three together** | **0.89, 0.88**, or 11.8 to 12.2 ms. With 6,000 workers, 0.97. | |
| Entries go at once to one follower, and to the other after 2 ms; after 7 | 1.10; 1.17. With 6,000 workers, 1.07. | No |
| A primary proposes only once its input has paused for 0.1 ms; for 0.25 | 1.03; 1.10 | No |
| Snapshots begin at 170 MiB of log, not 64 | 0.97, 0.98, 0.97 | No: restarts would take longer. |
| Relays never nap; the log's thread polls too; so do relays, with 16 batches in flight | 1.01; 1.00; 1.00 | No |

**The aim is missed.** Polling takes a node thread from 8 ms of CPU a round to 11.

Sending to one follower halves a commit's packets, and the nodes' CPU did fall by up to a tenth. But a commit then waits for two given disks, where it had the best two of three, and a log
is often in the middle of a sync. Proposing later was meant for the last relays' reads and claims, which miss the first batch and come back 1.3 ms after the others'. The early ones lose more
by it, since they keep the relays busy meanwhile. Both were wrong guesses.

## The allreduce

Each of its rounds is one combined call, so the log has a [lone caller](call-path.md#a-lone-caller), but for the gaps of over 2 ms. A long call now allows a gap of 8 ms.
Its exact total has 96 KiB, which is bulk, and so crossed the adders' and the bulk lane's threads eight times. Those exist to let small calls pass, and a lone caller has none beside it.

| | Quiet host, two runs | Busy host, two runs |
|---|---|---|
| Before, ms | 2.58, 2.39 | 4.8, 7.5 |
| Its threads poll | 0.94 | |
| Under 256 KiB, it keeps to the node thread and the data lane | 0.95, 0.89 | 1.06, 0.82 |
| **Both** | **0.83, 0.89**, or 2.2 ms | 0.98, 0.96 |

Raising the size of bulk for everybody gave 0.82 and 0.85, but an earlier trial found that it costs 6,000 workers 4%, and small calls would wait behind it on thin links.
The first call of another caller ends the exception. A message may then pass an earlier one on the other lane, which costs a pull or a resend, as a lost one does. No byte of any message has changed.

Polling once made an allreduce 1.44 times as slow on a busy host. So a thread that finds a millisecond between two of its polls has lost its core, and does not poll for fifty times as long.
The busy runs above had that rule. No run has compared it with polling regardless on a busy host, and on full local cores the difference was lost in the noise.

## Against release 0.6.0

The builds took turns on a quiet machine, on fresh nodes with no ahead-of-time cache. "Now" has all other changes since that release too. Every answer was right.

| Three runs each | 0.6.0 | Now |
|---|---|---|
| 375 workers, ms | 13.9, 14.2, 16.1 | 12.4, 12.5, 12.4 |
| The allreduce, ms | 2.91, 2.86, 3.52 | 2.38, 2.34, 2.67 |
| 6,000 workers, ms | 58, 61, 66 | 61, 60, 62 |
| Their p99 over that | 1.89, 1.81, 1.84 | 1.73, 1.57, 1.74 |
| The same with 256 KiB, in one run | 736 | 633 |
| `hot`, thousands of calls a second | 423, 439, 413 | 458, 442, 432 |
| `spread` | 424, 421, 393 | 419, 458, 441 |
| One caller, ms | 0.60, 0.59, 0.65 | 0.56, 0.57, 0.59 |

So on nodes that have run an allreduce for only five seconds, **its aim of 2.3 ms is narrowly missed.** `mix` was not timed.
