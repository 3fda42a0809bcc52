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

## Figures

From `python/bench/executor.py`, on a quiet machine of 32 cores: three nodes on twelve, and the driver and its local workers on twenty. There are 4,000 calls, or 50 for each worker of those that take 100 ms.
Ray is 2.54, in the same sitting, and replicates nothing. Ranges are of three runs, and other figures are single runs. The empty function is in `__main__`, so it is pickled by value in every call.

| | Workers | 0.6.0 | Now | Ray |
|---|---|---|---|---|
| Empty calls a second, by `submit` | 8 | 227 | 6,880-8,140 | 3,640-3,810 |
| | 64 | | 6,860-9,130 | 4,630 |
| | 256 | | 3,770-6,960 | 3,760 |
| By `map`, which ran second | 8 | 215 | 6,900-8,100 | |
| | 64 | | 6,130-8,550 | |
| | 256 | | 2,720-8,580 | |
| Of a built-in function | 8 | 235 | 8,880-10,900 | 3,590-3,740 |
| | 64 | | 8,370-9,010 | 5,140 |
| | 256 | | 8,980-10,200 | 3,640 |
| Workers that calls of 100 ms keep busy | 256 | | 182-190 | 215 |
| One call at a time, ms | 8 | 11.8 | 8.4-10.3 | 2.2-3.1 |
| An argument of 100 MB, s | 8 | 0.71 | 0.66-0.81 | 0.03 |
| A result of 100 MB, s | 8 | 0.74 | 0.69-0.82 | 0.06-0.09 |
| The driver's CPU for an empty call, µs | 8 | 2,250 | 126-145 | 472 |
| A worker's | 8 | 3,700 | 73-97 | 1,080-1,130 |

So twice Ray's rate is reached only in part, and 230 busy workers and Ray's latency are missed. Large values were under a second on this machine before, and have not gained.

| Change, taken out by itself | With | Without |
|---|---|---|
| Batches of more than one call: empty calls a second, 64 workers | 6,860-9,130 | 2,320 |
| Many puts and polls in one round trip: busy workers of 64 | 56-57 | 25 |
| Looking at the imported modules without Python code for each: empty calls a second, 8 workers | 6,880-8,140 | 3,630 |

The last is so large because a client that runs from its source counts as the program's own modules. An installed one gains less.

## What is left

**An empty call** costs the driver about 88 µs to submit, 20 to send and 30 to collect, for a built-in function. A function that goes by value adds what `cloudpickle.dumps` takes, about 33 µs, which is the least
while each call gets its function as it was. Sending and collecting are near their share of a batch, and the rest is the future, the digest and the look at modules and folders, of which none stands out.

**A call that travels alone** costs the driver about 410 µs: 134 to send, 217 to collect, and its submission. A `poll` is two calls on the store. So 4,000 of them take 1.6 s of the driver's one core, where 230 busy workers allow 1.74 s in all.
While a loop submits, the sending thread hardly gets the GIL: after 8,000 submissions only 123 batches were out. Later a worker's gap between two calls is 13 ms, which is five calls on the store of 2.4 ms each, and would keep 226 busy.
Methods that put and take many items would remove most of the driver's part, and one that finishes a batch and receives the next would remove most of the worker's.

## What failed

The first two are in the commit "Send a run's calls in batches", and the next commit drops them. Each figure is one run with 256 workers.

- A second thread in the worker sent the notice and the `confirm` while the first got the next batch. That kept 185 busy, against 194 without, since the driver was the limit. It should pay once that is lifted.
- The submitting thread slept for 10 µs after every 16 calls, to let the others have the GIL. That kept 185 busy, against 189 without.
- Four batches in the queue for each worker did no better than two. Four stayed, to cover a slower network, which was not measured.
