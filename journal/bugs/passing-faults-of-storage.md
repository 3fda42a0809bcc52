# Passing faults of storage failed calls, and a silent storage hung them

**Found by** the independent tests of platforms and of a forest's machinery (`platforms/whole-trees-do-not-retry-storage`, `platforms/brief-outage-at-first-look-fails-night`, `platforms/credentials-missed-once-fail-fit`,
`platforms/lost-answer-fails-large-save`, `platforms/silent-storage-holds-fit-for-minutes`, `platforms/refused-deletes-go-unnoticed`, `platforms/killed-worker-leaves-multipart-upload`, `chores/brackets-in-storage-keep-files`,
`chores/failed-clearing-discards-forest`), and admitted as A101.

**How it showed, and why.**

| What happened | Cause |
|---|---|
| Some seconds of errors failed plain calls, whole trees, and the first look of `fit`, `score` and `predict_to`. | Each caller chose whether to try again, and these did not. |
| Credentials that came two seconds late were never found. | fsspec kept the client that had been made without them. |
| One lost answer failed a large `save`. | s3fs reports `NoSuchUpload` as a missing file, which counted as lasting. |
| A silent store held a fit for over half an hour. | The minute began only after s3fs and botocore had multiplied their tries. |
| Files stayed under `job[3]`, or when S3 refused single keys, and so did dead writers' uploads. | `rm` took the name for a glob, and nobody looked again. |
| A failure to delete the working files discarded the finished forest. | `Job._end` let that error through. |

**Fix.** Every request passes [one door](../storage-door.md), which tries again, opens a new client after a refusal, and gives up a silent try. Deleting a folder lists it until it is empty, and aborts its uploads.
What cannot be deleted is logged, and stays listed for the run's closing.

**Cost.** A wrong endpoint now fails after a minute, with a warning at the first failure. A silent store failed a fit after 119 s, since a request of some megabytes gets two long tries.

**Tests.** `test_storage_faults.py`.
