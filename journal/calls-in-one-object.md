# A run's calls in one object

## The problem

[Batches](executor-batches.md) took the executor from 200 calls a second to about 8,000, and no further. A call that travelled alone was still about seven commits in a row on a queue and two maps, so one call at a time took 8 to 10 ms,
and calls of 100 ms kept 182 to 190 of 256 workers busy. Keeping calls in order on a queue that could not put one back took three steps between worker and driver. Quick calls that met through files could deadlock in batches.

## Options

| Option | Verdict |
|---|---|
| Many-item methods on queues and maps | Rejected on reading, and not measured. They shorten the driver's part. But cancelling and counting attempts still need a `compare-and-set` between receiving and beginning, so a call stays at four commits or more, and the reordering stays in Python. |
| Tasks | Rejected earlier: a set has a fixed count and no payload, and a task cannot be cancelled. |
| **A built-in type** | Chosen. `put` wakes a worker, and `finish-next` wakes the driver, so a call is two commits. The object has each call by its number, so handing back, cancelling and counting deaths are each a few lines in one place. |

The type is `run:calls`, since no deployed type can have a colon in its name. It needs version 7, so `Run` does, and there is one path only.

**One lease for each worker, and none for each batch.** A lease for each batch would need a client's key and its bookkeeping on every call. The worker's seat is a lease like a permit's, so renewing, the standby and notice of a death came unchanged.

**One group is enough.** A worker makes at most one request for each batch, and the driver cannot submit more than about 20,000 calls a second, which a group takes twenty times over. [Below](#6000-workers) are figures for 6,000.
The group's memory is bounded in three ways. The driver lets in 32 MiB. The object hands out nothing while it has four uncollected reports for each worker. The size above which a pickle is stored apart, and so spread over groups, falls from 256 KiB to 8 KiB as workers grow from 128 to 4,096.

**The object forms the batches,** when a worker asks, from the pace that workers have reported. The driver used to form them when it sent them, and had to hold calls back until it knew the pace.

### Calls that wait for each other

Two workers can each wait in a batch's first call for its second. A death does the like: the dead worker's successor takes a later call before the lost one is back.

| Rule | Verdict |
|---|---|
| Deal calls out in stripes | It still deadlocks. With two workers, 0 and 3 wait for 2, which is behind 0. |
| Interrupt the later call and run it again | It repeats effects with no fault to excuse that. |
| Make the earlier call on a second thread | Two calls would share global state, such as a random seed, which no process pool allows. |
| Have the driver start a worker | It cannot, with `workers=0` or a platform that is full. |
| **The worker that overtook starts a second process for earlier calls only** | Chosen. Every call then has at least as many processes for the calls before it as a plain pool would give. |

A stand-in doubles a worker's memory, so it waits until the call looks blocked. That is a second of idleness after a batch, whose calls were quick. After a death it is five, and a busy call never starts one, since the lost call may be what killed its worker.

### Limits

The worker enforces `call_limit`, because only it knows when the function began. A signal interrupts the call, and `faulthandler`'s timer ends the process a second later, since it needs no GIL.
The object then sees a death after the limit, and fails the call without another try. A worker that only falls silent is judged by its last renewal, so a crash just before a short limit is tried again.

Two tries at a platform's limit are fair only if one had a whole life. So after the first, only a worker that has made no call may take it.

## Figures

From `python/bench/executor.py`, on a quiet machine of 32 cores: three nodes on twelve, and the driver and its workers on twenty. There are 4,000 calls.
Muster and Ray, which replicates nothing, ran alternately three times in one sitting. The figures of batches on queues are from their own sitting.

| | Workers | Batches on queues | Now | Ray |
|---|---|---|---|---|
| Empty calls a second, by `submit` | 8 | 6,880-8,140 | 11,600-13,700 | 3,180-3,790 |
| | 64 | 6,860-9,130 | 10,400-12,100 | 4,110-4,590 |
| | 256 | 3,770-6,960 | 7,030-10,600 | 3,150-3,350 |
| By `map` | 8 | 6,900-8,100 | 10,600-14,700 | |
| | 64 | 6,130-8,550 | 10,700-14,100 | |
| | 256 | 2,720-8,580 | 9,050-12,900 | |
| Workers that calls of 100 ms keep busy | 256 | 182-190 | 234-237 | 206-215 |
| One call at a time, ms | 8 | 8.4-10.3 | 3.1-3.8 | 2.9-3.5 |
| | 64 | | 3.5-4.1 | 3.4-3.8 |
| | 256 | | 3.8-4.1 | 3.5-4.4 |
| An argument of 100 MB on launched workers, s | 3 | | 0.71-0.85 | |
| A result of 100 MB | 3 | | 0.72-0.77 | |
| A call's delay by a killed worker, idle or busy: the worst of five, s | 8 | | 0.24 | |

One call at a time is level with Ray, and not surely as fast: it won four of the nine pairs, and the medians are 3.8 and 3.5 ms. A counter's `add` took 0.8 to 1.1 ms there, so two commits are about half of it. The rest is three threads that wake, each in Python with cold caches.

| Change by itself, 8 workers | With | Without |
|---|---|---|
| The pickle of an unchanged function is used again: empty calls a second (one run without) | 11,600-13,700 | 8,360 |
| The driver's next `collect` goes after its `put` is answered: one call, ms | 3.26, 3.35 | 3.72, 3.58 |
| It goes together with the `put`, as in the table above | 3.85, 3.29 | |

The second was kept, though two runs each hardly tell them apart, and the table was not taken again with it. One worker gave 3.3 and 3.7 ms, so handing each call to the worker that finished last would gain nothing.

Opening a run and getting a first result from eight local workers takes 0.31 s with no cached bytecode, so workers are not forked from a template.

### A second sitting

The same benchmark, alternately three times, once the run's record had been added. Ray has no `map`, so both of Muster's rows stand against its single calls.

| | Workers | Muster | Ray | The least ratio of a pair |
|---|---|---|---|---|
| Empty calls a second, by `submit` | 8 | 10,300-15,000 | 3,480-4,020 | 2.9 |
| | 64 | 10,800-13,300 | 4,650-4,830 | 2.2 |
| | 256 | 10,900-12,000 | 3,420-3,800 | 3.1 |
| By `map` | 8 | 10,900-14,800 | | 3.1 |
| | 64 | 10,500-13,700 | | 2.2 |
| | 256 | 10,300-11,000 | | 2.9 |
| Workers that calls of 100 ms keep busy | 256 | 233-236 | 214-218 | |
| One call at a time, ms | 8 | 2.5-3.4 | 2.1-2.7 | |
| | 64 | 2.8-4.2 | 2.8-3.7 | |
| | 256 | 3.8-4.1 | 3.1-4.2 | |

A single run of 256 workers on another machine gave 7,640 by `submit`. The driver then looked at all its processes every 50 ms, and now looks at 32. What that gains by itself was not measured.

**One call at a time is slower than Ray's,** by 14% in the median pair and 27% in the worst. It won two of the nine pairs. These are the medians of 500 calls on one worker:

| Step | µs |
|---|---|
| From `submit` until the `put` is written | 255 |
| Its commit, until the worker reads the call | 1,090 |
| The worker makes the call, and writes `finish-next` | 420 |
| Its commit, until the driver reads the report | 1,080 |
| The driver delivers it, and the caller wakes | 215 |

So the two commits are 70% of it, and alone take about as long as Ray's best whole call. Neither can go: the first makes `cancel` exact, and the second picks the one outcome. The one hand-off between the driver's threads costs about 50 µs.

The driver's `collect` is a third logged call, beside the worker's. The commit "Send the request for a lone call's outcome together with the call" sent it in one write with the `put`, and both tables were taken with that.
In six alternate pairs it gave 2.6 to 3.7 ms against 2.6 to 3.7, with means of 3.15 and 3.18, so it was reverted. A connection straight to the group's primary would save up to four hops, and was not tried.

### One call at a time stays slower than Ray's

The target is given up. The last sitting is in [the manual](../docs/runs.md#speed). Muster lost all nine pairs, by 3% at best and 30% in the median. With eight workers it took twice Ray's time. Those runs were the first on their nodes, whose code
was probably not yet compiled. Empty calls were at least 2.4 times Ray's in every pair.

To see what is left once that is taken out, one process held many runs open on warm nodes, and took turns between them and Ray in blocks of 150 calls. These are medians of six blocks in ms, from three runs. The host withheld much CPU in the first, and some in the second.

| | Runs |
|---|---|
| Ray, 8 workers | 3.20, 3.01, 2.90 |
| 8 workers | 3.75, 3.09, 3.01 |
| 64 workers | 3.50, 3.07, 2.87 |
| One worker, whose caches stay warm | 4.70, 3.44, 3.02 |
| Driver and one worker both on the fastest node, two runs each | 3.06 and 2.96, 2.60 and 2.86, 2.70 and 2.76 |
| The same on either other node | 3.43-3.66, 3.06-3.15, 3.00-3.26 |
| One logged call on the run's object from Python, on the fastest node | 0.98-1.00, 0.89-1.02, 0.98-0.99 |
| The same on either other node | 1.10-1.23, 1.06-1.17, 1.05-1.14 |

**The roofline** is two commits. From Java one takes 0.55 ms, so no client could do better than 1.1. From Python one takes 1.0 to 1.1, so this client's floor is 2.1, and the executor adds 0.9.
A profile of the worker showed about 500 calls of functions for each of its calls, about half of whose time is the client's engine and sockets. No part of the executor's half stands out: unpickling the function is the largest, at a fifth of it.

| Design | Gain | Verdict |
|---|---|---|
| Give a call to the worker that finished last | None: one worker is no faster than 64. | Not built. |
| Send `collect` together with the `put` | None, as above. | Reverted. |
| Let the caller collect, with no other thread | About 0.05 ms, by the profile. | Not built. |
| Connect to the primary of the run's group | About 0.3 ms, if the fastest node was that. It would be just ahead of Ray on warm nodes. | Not built. It needs all workers on one node, whose link would then carry all of a forest's data, and whose death would cut every connection. The driver alone would gain half. |
| Hand the call to a worker before it is committed, as Ray does | Up to one commit. | Not built. A cancelled call could then have run. |

### 6,000 workers

Six processes played 6,000 workers, with seats, renewals, a `look` each second and calls of 3 to 7 s. The driver and three nodes were real, and the machine was busy. This is one run.
At 1,200 calls a second the driver used 0.31 of a core, and each node 0.5 to 0.7. The record took 0.001 of the driver's core, and its `status` came back in 6 ms, once in two seconds. Workers do nothing for it.

Reading the code found two costs that grew too fast. Each worker wrote its list of modules to one group's log, though most have the same, and now looks first. And the driver listed all awaited tickets every 50 ms while workers arrived, where the gap now grows with their number.

## Wrong guesses

- The sending thread was thought to lose the GIL to a busy loop that would yield every 5 ms. In fact each submission calls `os.getcwd`, which lets go of the GIL and takes it back at once, and that restarts a waiter's timer. This is from reading CPython, and was not traced.
  The submitting thread now waits for the sender once for each `put`.
- The first version took a call out of the driver's table and decided it in two steps. A `cancel` between them succeeded for a call that had run. Reading the code found that, and a test now holds the gap open.
- An interruption was taken to end its call. A function that caught it and returned `nan` had that stored as its result, which an independent test found. A flag now decides, and not the exception.
- `_run/` was expected to get much shorter. The path of a call did, but limits, duplicates, stand-ins and the handshake with 0.6.0 took the room, so the package is no shorter.

## Cases

`forests/restart-with-storage-redoes-everything` counts on a restarted run's results without `reuse=True`. `test_a_restart_with_storage_redoes_nothing` replaces it.

## A forest's 6,000 calls

On [many machines](the-night-on-many-machines.md), samples of the driver's stack gave about 12 s to submitting 6,000 calls. Those samples were not kept. Three processes played 6,000 waiting workers on four busy cores, and each figure is one run.

| | s |
|---|---|
| Submitting in a loop; until all were taken | 0.51; 0.58 |
| Submitting on four threads, as the forest did; until all were taken | 0.89; 0.96 |
| The same two beside a thread that computes in Python | 1.2 and 1.3 |
| Cancelling them on four threads, as the forest did at its end | 3.1-3.7 in four runs |

So submitting cannot have been the 12 s, and its threads only cost time, since `submit` makes no round trip. But the forest cancelled every call when it ended, in case some had not begun. Each `cancel` is a commit, even for a call that a worker has.
At 8 ms for a commit over that network, four threads need 12 s. That is the likely cause, and it was not shown on those machines. The forest now cancels from the last call back, and stops at calls that have begun.
