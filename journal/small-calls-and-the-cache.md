# Small calls and the ahead-of-time cache

At 300,000 calls a second, `mix` had a p99 of 17.6 ms against release 0.4.0's 11.3. **Most of that loss comes from the [cache](fresh-nodes.md) that `muster tune` makes.**

These runs of da6a2399 took turns on a quiet machine, with the [manual's method](../docs/performance.md#method) and `--seconds 6`. CPU is for all three nodes.
The host withheld much CPU from the batch with the starred runs.

| Nodes | p99, ms | Median, ms | Compiler, ms of CPU a second | Largest node, resident GiB |
|---|---|---|---|---|
| Release 0.4.0 | 102*, 13.6, 9.6 | 11.2*, 4.4, 4.2 | 52-144 | 2.4-2.5 |
| With the cache | 33.1*, 16.6, 18.1 | 7.8*, 5.1, 5.2 | 196-238 | 1.4-1.5 |
| The same with the JVM's usual inlining | 19.3, 31.0, 27.6 | 4.8, 5.2, 6.0 | 139-472 | 1.5 |
| The same with the usual `GCTimeRatio` instead | 21.2, 26.1, 17.9 | 5.8, 6.7, 5.6 | 193-280 | 2.7-2.8 |
| **Without the cache** | 12.8, 12.7, 12.0 | 4.9, 5.3, 4.9 | 79 at most | 1.5 |
| Without it, and with both usual settings | 20.7*, 11.2, 11.1 | 5.3*, 4.6, 4.6 | 89 at most | 2.6-2.8 |

So `GCTimeRatio=1` was wrongly suspected, and it nearly halves a node's memory. Less inlining probably costs about 1 ms, though the last row changes both settings.
Followers' threads take about 1,000 ms a second against 0.4.0's 685, partly for snapshots that have left the node thread.

With the cache, the compiler is still at work during the measurement, on cores that are nearly full. Why is not known.

## Classes without profiles

In a later sitting, 7caae260 ran three times in each form, always in this order. The host was busy during the first run of each.

| Nodes | `mix`: p99, ms | `spread`, thousands a second | Round of 4 KiB, ms |
|---|---|---|---|
| Release 0.4.0 | 51.9, 19.3, 20.1 | 310, 446, 419 | |
| With the cache | 38.2, 18.2, 18.5 | 440, 478, 495 | 69, 61, 60 |
| **With `-AOTReplayTraining`, so classes alone** | 44.2, 11.4, 13.2 | 409, 458, 440 | 66, 63, 59 |
| With `Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` at 1 | 34.0, 19.0, 14.9 | 466, 469, 496 | 60, 61, 58 |
| Classes alone, and the usual inlining | 19.1, 16.0, 10.9 | 458, 418, 465 | 70, 72, 72 |

We had guessed that the delay factors hold back methods that were lukewarm in tuning, but they changed nothing clearly. Leaving out the profiles takes a third off
the p99 of the quiet runs, and costs `spread` about 7%. So only local nodes that share few cores use the profiles, since that is where they were shown to shorten a first forest.

## The gain did not repeat

With that change, c8eda8db had a p99 of 31, 50 and 32 ms in the [manual's sitting](measurements.md#small-calls-of-050), against 0.4.0's 20, 21 and 15. Its `spread` was a tenth slower.
The host was busier than in the quiet runs above. We do not know whether the host, the flag or another change since 7caae260 is to blame.
