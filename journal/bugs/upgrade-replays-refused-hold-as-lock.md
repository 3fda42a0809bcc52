# An upgrade replayed a refused hold as a lock, and skipped every later call to its slot

**Found by** the independent test of the operator's tools.

**How it showed.** A healthy 0.3.0 cluster had 12 maps of about 8 KiB, each with a floating sum whose terms had cancelled. A Redis pipeline
read each map, and seconds later a client made 1,200 calls to their slots. The upgrade lost 200 of those, and so did `salvage`.

**Cause.** Such a sum takes less heap once it has been saved and loaded. So 0.3.0 refused the hold, and the replay's estimate granted it.
[Reading ahead](upgrade-reorders-pipelines.md) looked only for proof of a grant, and nothing in the log ended the false lock.

**Fix.** `OldHolds` now gathers these traces, and the first that applies decides.

| What follows the hold | The replay |
|---|---|
| A `run`, or a `finish` in which it counts | Grants it. |
| A `finish`, and then a relay's second copy of the slot's next call | Grants it, since that call had been put off. This settles a pipeline whose node died. |
| Before anything ends it, a hold that was granted, or a floor that passes the slot's next call | Refuses it if it shows a map, since the slot was free. |
| A `finish` alone | Goes by the estimate. |
| No end, but a call to the slot, or a second of the group's time | Counts a map with a layered sum as four times its estimate. |
| Nothing | Goes by the estimate. |

Every trace comes after the hold in its slot's own log. A replica whose disk ends sooner waits for the committed entries as before, and
`salvage` uses the same code. With the fix, the upgrade and the salvage each lost none of the 1,200 calls.

**What else was considered.** Refusing every hold that nothing ends is wrong. A real lock lasts to the end of the log if the nodes stop
under pipelines, and for any time if its home has lost its majority. The primary answers resent calls without logging them, so that log
looks the same as one with a refused hold. A lock's own `settle` and its wave's `decide` are in the home's log, which some replicas lack.

**What is left.** In the last three rows, the slot's log can be the same whether or not the hold was granted. If the estimate is then wrong,
an unconfirmed pipeline can lack some commands, calls to the slot can be lost, and the group's later tickets can shift. That takes a map
near the limit and a pipeline that was cut off or stalled, or a map that shrinks to under a quarter. The most that was measured is a fifth less.

**Cost.** While it reads ahead, a start keeps a small object for each hold that is still in doubt. That was not measured.

**Tests.** `OldPipelinesTest`, whose `soIsOneOnALargeHash` is expected to fail.
