# Launching workers

0.6.0 took 25 s to ask for 6,000 launches. It gave a launch up after 30 s, so jobs that waited five minutes in a batch queue were submitted eight times, and then the run failed.
All times here are from three cores of a machine that other work kept busy.

## Asking quickly

`python/bench/launches.py` times 6,000 launches, with the submitting of as many calls.

| Design | A launch that returns at once | One of 20 ms | One of 100 ms |
|---|---|---|---|
| A write for each ticket, and a thread for each launch (0.6.0, measured earlier) | 25 s | | |
| One write for each wave of tickets | 5.4 to 5.5 s | 5.2 to 6.2 | 5.1 to 5.5 |
| And threads that start each other and stay, with 500 under way | 1.2 | 1.8 to 2.4 | 2.5 to 2.9 |
| With 1,000 under way | 1.0 | 1.6 | 2.7 |

The guess was that the writes were the whole cost. But starting a thread waits until that thread has run, which took 0.8 ms on busy cores. A fixed pool would not do, since a user's
function may return only when its worker has. Slow launches still need hundreds of threads, whose start is what is left.

Slurm and Kubernetes take up to 1,000 workers in a request. Lambda takes one, and botocore spends 1 to 3 ms of CPU on it, in which no part stands out. These are µs of CPU for a request, from one thread:

| Way | Busy machine | Quiet machine | Verdict |
|---|---|---|---|
| botocore's `invoke` | 2,500 | 920 | |
| Its signer, and then its HTTP session | 870 | 520 | Both are private parts of a client, and 6,000 would still take over 3 s. |
| Its signer, and then `http.client` | 320 | 290 | Proxies, authorities and errors would be ours to get right, with no AWS to try them on. |
| Workers that invoke workers | | | Not built. They would need rights, and a route from their network to Lambda's API. |
| **`invoke` in helper processes** | | | Chosen. The requests are still botocore's own. |

On a quiet machine with 20 cores for the driver, against a stand-in that answers in 20 ms, eight helpers asked for 6,000 in **2.18 to 2.35 s** in three runs. Without them it took 10.5 s, in one run, and a user's function took 1.0 to 1.2 s.
That misses the 2 s. Half a second is the helpers' start. On a busy machine eight took 3.1 and 3.5 s, twelve 2.7 and 3.3, and sixteen 3.0, since the driver's own threads then fill a core.
The first version started the helpers on a thread of their own. The driver's own invocations took the GIL from that thread, and 6,000 took 5 s.

More helpers or connections did not close that gap, because the driver's own core was full: each launch woke one of its threads twice, and went through a pipe by itself.
So in a flood a request to a helper now holds four launches, which it makes in turn. These are seconds for 6,000 on the quiet machine, in three runs each:

| Connections | Helpers | Launches in a request | First sitting | Last sitting |
|---|---|---|---|---|
| 128 | 8 | 1 | 2.11-2.26 | 2.22-2.61 |
| 256 | 8 | 1 | 2.06-2.28 | |
| 256 | 12 | 1 | 2.06-2.53 | |
| 256 | 16 | 1 | 2.38-2.93 | |
| 384 | 12 | 1 | 2.73-3.44 | |
| 512 | 16 | 1 | 2.67-3.31 | |
| 128 | 8 | 8 | | 2.19-2.42 |
| **256** | **12** | **4** | | **1.76-1.82** |
| 256 | 16 | 4 | | 1.71-1.86 |

Neither change is enough by itself. The last three rows had that size for every request. As built, a request holds one launch again once no more than 256 are lacking or a throttle has narrowed the waves, and that form was not timed on the quiet machine.
The price is that a refusal has the fleet ask for a whole request again, so up to three needless workers come, find no place and leave. A stand-in that took only 700 a second accepted 3,322 launches for a fleet of 3,000, in one run.

Starting the helpers when the run opens gained nothing: 2.20 and 2.38 s, and 2.72 while the host withheld CPU. Nor did turning off the helpers' collector or botocore's check of parameters, at 1.1 to 1.3 ms for a request either way.

With 6,000 launches awaited the driver uses 0.02 to 0.03 cores. It lists the tickets only when the count of arrivals has moved.

## Late or lost

Where the queue can be seen, as on Slurm and Kubernetes, nothing is guessed. Elsewhere a late launch may be waiting or lost. These were thought through, and only the last was built:

| Rule | Why not |
|---|---|
| Never repeat | Each lost launch shrinks the fleet for good. |
| Repeat all, with ever longer gaps | The first repeat already doubles the jobs. |
| A launch is lost once a later one has come | Lambda backs throttled events off, so new ones always overtake. A fleet that is held to a tenth would be launched again and again. |
| Repeat an eighth, at gaps that grow fourfold. Each repeat that comes in time earns two more. | Chosen. Four jobs that wait five minutes become six, and ten hours' wait less than doubles a fleet of eight or more. |

The price is that a user's function whose workers silently never start now fails the run after a day, not four minutes. Warnings begin at 30 s, and a function that returns its process or future fails in seconds.
Lambda hides the failure of an asynchronous invocation, so while nobody comes the launcher makes a synchronous one, of a worker that has no time to work.

**A killed worker is replaced only when its place's lease has lapsed,** which an independent test timed at 7.4 to 8.0 s. A place is a semaphore's permit, and those get [no quick notice of a death](wills.md#permits-are-left-alone).
Its call goes to any free worker at once. Places that are a queue's items would come back quickly, and were not tried.

## Throttling

The number of launches under way falls to one at a throttle, and grows by one with each acceptance. `test_fleet_pace.py` runs that in simulated time: a platform that takes 100 a second gets 3,000 within 32 s, for under a tenth more requests.
The first version had three faults. It sent all queued requests into a throttle, half as many again as it needed. It took every refusal for a throttle, so one in ten at random slowed it to a crawl.
And a refusal that took longer than the next launch's start always found that one under way, and so never failed the run.

## The launchers

They use `sbatch` and `kubectl`, which already know a site's authentication. A script or a Secret carries the event, since arguments and Jobs are public. A Job starts suspended, because its
Secret needs the Job's id to be deleted with it. Real Slurm showed that one job's reason alternates between `PartitionTimeLimit` and `PartitionConfig`, so the error explains both in the same words.

## The image

Numba keys its cache by the CPU's name and features, so a cache that was filled on the builder's CPU is of no use on another. The image names `x86-64-v3`. Older releases of Numba also stamp it with the source's time,
which an image may round, so the loops' cache uses a digest. Python's official images have no bytecode for the standard library, so the recipe compiles it.

There was no container engine. The recipe's steps ran in a conda-forge environment with only the image's packages, which was then mounted read-only. From the worker's start to the **end** of a one-tree fit,
`python/bench/cold_worker.py` took 1.05 to 1.27 s for rows in memory and 1.24 to 1.60 s for Parquet, in three runs each. A second fit on the same worker took 0.3 to 0.6 s. The files were in the page cache, and the table was local.
On a quiet machine, with ordinary files, the same took 0.44 to 0.46 s and 0.68 s. A first Parquet run took 2.5 s, since the driver compiled two loops of its own, which the benchmark now does beforehand.
The base image, pip's wheels, Lambda's runtime client, Arm and a platform's loading of the image were not tried.

## Local workers

A local worker spends about 0.9 s of CPU before it grows a tree: 30 ms on Python, 145 on Muster (300 without bytecode), 90 on NumPy, 320 on Numba, 110 on loading the loops and 160 on PyArrow and fsspec.
Eight do that side by side, so a fork server would save CPU but no time, and the driver has threads and sockets, so it cannot be forked. Turning the collector off saved about 0.1 s, but most of that falls inside calls.
Nothing was changed. Loops that load without Numba would gain the most.

## Cases

`lakes/lithops-recipe-is-refused` reads its recipe from `docs/runs.md`, which is now in `docs/platforms.md`, and needs Lithops, which could not be installed.
`test_the_recipe_for_lithops_names_every_parameter_as_its_releases_before_3_9_demand` replaces it, with the check that Lithops's source makes.

`test_launches_that_are_all_late_do_not_fail_a_run` started each worker only once its launch had been given up, which a fleet now seldom does. Its namesake in `test_fleet_pace.py` has every worker come after 31 s, for an hour.

## Short lives on starved cores

`test_short_lives_kills_a_dead_node_and_a_new_driver_change_no_bit` once ran out of time at a load of 140. Its workers live for 8 s. Its fit was run once on two cores that other tests left nearly free, and once beside eight busy loops on them, both without the kills.

| | The fit, s | Lives of three workers | From a later launch to its first step, s | From then to its last step, s |
|---|---|---|---|---|
| Without the loops | 12.6 | 2 | 1.9-2.2 | |
| With them | 43.6 | 5 | 4.3-7.0 | 2.5-3.8 in a whole life |

Nothing stalled: each life made progress, and its successor was launched within 0.2 s. A life begins with the 0.9 s of CPU that is [listed above](#local-workers), and at a fifth of a core that is over half of it.
So the time grows faster than the load. Only a cheaper start would change that, and with lives of minutes it does not matter. Nothing was changed.
