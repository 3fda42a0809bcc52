# The path of a call of a run's executor

## The problem

Release 0.6.0 made 126 to 192 calls a second however many workers it had, and calls of 100 ms kept 17 of 256 workers busy. Each call was eight writes
and two reads, one after another. The driver made its share of them on the submitting thread and on one collecting thread, so both waited for a round trip at each step.

## Options

| Option | Verdict |
|---|---|
| Build on tasks | Rejected on reading, and not measured. A set has a fixed count and no payload, so a stream of submissions needs a set for each batch and a queue to announce the sets. A task cannot be cancelled, and ten failures abort its whole set. |
| New methods that put or take many items | Not yet. A `Run` must work before a cluster's version is raised, so the other path would have to stay. |
| Chains | Only named clients have them, and those hold no leases. |
| **A batch is one item, with the state that a call had** | Chosen. Taking, cancelling and finishing are still one `compare-and-set` each, so one outcome and exact cancelling rest on what they did before. The outer forms are 0.6.0's, so workers of either release still refuse the other's calls by name. |

## The design

| Step | Where | Calls on the store |
|---|---|---|
| Calls wait in the driver, and are grouped by their function's pace | `backlog.py` | |
| A round of batches is sent | `dispatch.py` | one `merge-all` makes all their states, and the `put`s go in one round trip |
| A worker takes a batch, makes it, and reports | `serving.py`, `progress.py` | `receive`, two `compare-and-set`s, `put`, `confirm` |
| The driver reads notices, which carry small outcomes | `collector.py` | `size`, and the `poll`s in one go |

A worker's `Report` has the answers so far and the index from which it hands calls back. A finished batch, a long one and one whose worker died differ only in those two, so the driver has one way to read them.
A time limit and a record of the calls under way can use the same timer and report. A duplicate is a second item for a `Posting`, and quick notice of a death only has to end the item's lease.

Results are no longer stored under their calls' keys. A restarted driver reads them all once, as it did to count them, and indexes them by digest. That also ended a counter that grew with every distinct call.

### Calls that wait for each other

Handing back is not enough, in two ways.

- A call that is handed back to the end of the queue can end up behind calls that wait for it. So the driver takes back the later batches that nobody has taken and sends everything again in order, and the worker waits for that before it takes another.
  Letting the worker take its calls back by itself would need two holders for one call. Handing back only when the queue is empty would leave a quick call behind a long one for hours.
- Two workers can each wait in a batch's first call for its second, and no third is there to take what they hand back. Nothing can mend that afterwards, so a function that has asked for the run's client is not batched again.
  Judging by time spent blocked would cover files too, but a busy machine looks the same. The manual states the limit.

A test with one worker found that puts which are sent together do not keep their order: an item of 64 KiB or more is always overtaken, and a smaller one now and then. So a round has no more batches than there are workers.
The earliest call then has fewer ahead of it than there are workers to take them.

FIGURES
