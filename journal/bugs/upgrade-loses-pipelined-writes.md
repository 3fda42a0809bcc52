# Upgrading or salvaging a healthy 0.3.0 cluster lost confirmed Redis pipeline writes

**Found by** the independent test of the operator's tools.

**How it showed.** A 0.3.0 cluster confirmed 20 pipelines of `HINCRBY` and `HGET` on 24 maps of 200 merged counts. After the upgrade the maps
read 0 to 6, with no digest differing. `salvage` lost the same under its all-clear.

**Cause.** 0.3.0 granted a hold if the heap estimate of the objects that it shows was within 8 KiB. That estimate depends on whether each value
has been merged into since the replica last loaded a snapshot, which nothing stores. The replay refused holds that had been granted, so their
commands never ran. With vectors the error goes the other way: the replay granted a hold that had been refused, nothing in the log ended that
lock, and every later call to the slot was skipped.

**First fix.** For entries of 0.3.0 the estimate errs on the large side, by taking every array as merged. A hold that is refused for size is
remembered. If its node's `run` follows, or a `finish` in which its commands count, it had been granted, and runs then. It also takes the number
that its lock's timer took, and undoes a lock that the replay granted behind it.

**What else was tried.** The first version kept doubtful holds in an object with a timer. Each timer takes one of the group's numbers, and later
entries name tickets and waiters by those, so every hold that really had been refused would have shifted them.

**What it left.** The log shows a grant only after the fact, so a call that such a hold put off was replayed before it. The replay now
[reads ahead](upgrade-reorders-pipelines.md), and of this fix only the estimate remains.

**Tests.** Those on old holds in `WaveTest`.
