# Watching a run

## The problem

The status page showed rounds and waits, and a Python run has neither. During a fit of 57 s it said that no set of tasks was under way. A call that hung for a minute
appeared nowhere, a finished run looked like a crashed one, and a driver without a terminal logged nothing.

## Where the record is kept

| Option | For | Against |
|---|---|---|
| An object in the run's namespace | No new method, and tokens reach it by the rules that exist. | `run.cancel()` drops it, so a cancelled run could not be read. A monitor may read no object. A run over its quota could not say that it has failed. Listing runs would ask every namespace. |
| The run's group sends it to the directory, as with slow rounds | It needs no driver. | Outcomes are pickles, so only the driver knows errors, a fit's phase and how the run ended. |
| **The driver writes it to the directory** | It outlives the drop, is listed with one call, and is under no quota. | Three methods, with rules for tenants, monitors and run tokens. All runs share one budget. |

Only the last was built. The directory holds a state and an opaque report, so a later client can add fields without a new version of the log. The price is that a
reader must expect any bytes, and a bad report shows as a name and a state instead of hiding the other runs.

A killed driver says nothing, so the directory takes 15 s of silence for a crash. It counts on its group's clock, which stands during an outage. Readers therefore list runs
with a logged call, which is the only kind that moves that clock. A lease with a will would notice a kill sooner, but the directory has no leases, and a state that
corrects itself at the next report does no harm when it is wrong.

A drop turns a running record into a cancelled one inside the directory. The driver only learns of the drop through failing futures, and would have called it a failure.

## What it costs

Workers send nothing for it. The object that holds a run's calls already knows each worker's seat, so it adds up their time when one joins or leaves, and its `status` gives the counts
and the 100 oldest calls. Before, that read gave up to 10,000 calls, which would have been work for the driver in proportion to the fleet. Since the totals are in that
object, they also run on through a driver's crash.

These figures are from one run, on one node and four cores of a very busy machine. One process held all the seats, each with a call, and was also the driver.

| Seats | `status`, round trip, least and median of 100 | The process's CPU time for a report | The report |
|---|---|---|---|
| 8 | 1.5 ms, 4.7 ms | 1.7 ms | 723 bytes |
| 6,000 | 3.3 ms, 6.6 ms | 10 ms, with the renewals of 6,000 leases in it | 6,260 bytes |

With a report every two seconds, the whole round trip is 0.3% of the time, which bounds what the workers' group can lose. Keeping a call's printed lines adds 0.8 µs to it.
No fleet of 6,000 real workers was timed with and without the record.

## Outages, restarts and exits

An independent test found three wrong figures.

- **Worker-seconds and calls' ages left out every outage,** since they followed the group's clock. They now follow the cluster's time. A worker is billed up to its last sign of life and one lease beyond, so one that died in an outage, or before a backup was restored, is not billed for it.
  A step of a wall clock counts as time, because replicas may differ in what they take for a step.
- **A restarted fit's time left was far too short,** since its inherited trees came at once. The pace now leaves out as many as the earlier driver last reported.
- **A program with no `with` block that ended by `sys.exit(1)` counted as finished.** Python tells `atexit` nothing. Wrapping `sys.exit` would miss `sys.exit(main())`, which looks the function up first. So `sys.monitoring` watches the outermost frame, from Python 3.12 on.

## What a call printed

Redirecting the process's descriptors through a pipe would catch compiled code too. But it needs a thread and a copy for all output, mixes up calls when one process
works for several runs, and can block a call that prints while it holds the GIL. Replacing `sys.stdout` misses logging's handlers, which hold the old stream.
So the worker wraps the `write` method of the two streams, and keeps the last writes of the call's own thread. They travel only with a failure.

Tokens are hidden before any text is cut, since the end of a token is not recognized as one.

## The driver's log

Python shows only warnings unless a program sets up logging, and a nightly script seldom does. Progress is no warning. So the lines are logged at `INFO` where there is a handler, and printed otherwise.
