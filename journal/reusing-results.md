# When a restarted run reuses results

## The problem

Up to 0.6.0, a driver that reopened an unfinished run gave every equal call the earlier driver's result. A call that reads a file has the same
pickle whatever is in the file. So a night that failed on a bad export, and was run again under its dated name once the export was mended, trained on
the old rows: an accuracy of 0.0 against 1.0, with exit status 0. The manual said so in one sentence, and the driver logged one line.

## Options

| Option | Verdict |
|---|---|
| Keep reuse, and add `fresh=True` or `version=` | Rejected. The wrong answer stays the default. |
| Watch what a call opens, and compare that | Rejected. Audit hooks see `open`, but not Arrow's, a database's or S3's reads, so it would be right only most of the time. |
| Never reuse | Rejected. A forest of whole trees would lose hours of work, and its calls are safe to reuse. |
| Reuse only with `reuse=True`, and always for functions that are known to be pure | Chosen. |

## The design

`PureFunction` marks a function whose result is decided by its pickle. Only the forest's `Crew.map` uses it. Its rows are in the pickle by their
digests, and a survey of files has a random part, so it is always made afresh. Such calls' keys have a prefix, so that a new driver can tell their
results apart without loading them.

The check is where an outcome is read, and not only where the driver opens the run. A worker of the earlier driver may still be in a call, and store
its outcome under the key that the new driver has just posted. Clearing the results at the start would have let that one through.

A driver without `reuse` also deletes the results that it may not use. Otherwise this could happen: the first driver reads bad files and fails, the
second reads half of the mended files and fails, and the third, with `reuse=True` because nothing has changed since the second, gets half of each.

`reuse` must be a `bool`, since a scheduler's `"false"` is true in Python.

## What it costs

A restarted search through joblib begins again, unless its author asks. The cluster still keeps up to 64 MiB of results for every run, because
a driver cannot know whether its successor will ask for them.
