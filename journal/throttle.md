# Slowing senders, so that every load reaches a steady state

## The problem

200 workers merged 256 KiB vectors into 100 MiB of data, with no fault. After 50 s each log held 4 GB against a limit of 512 MiB.
Under the same load, a backup that had been down for 10 s was sent snapshot after snapshot, and never caught up.

Reading the code gave five causes. They were fixed together, so none has a figure of its own.

- Nothing slowed a sender for the log's sake. The limit only chose how fast to save.
- A save made one chunk of 16 KiB in each turn of the node thread, however long the turns were.
- Files were deleted on the thread that writes snapshots, which slept for four fifths of that time.
- A snapshot was synced every 512 KiB, each time behind the log's large writes.
- The log in memory was trimmed past a snapshot that was still on its way.

## The rule

Whatever can fall behind is a `Backlog` with a limit: the log on disk, the old values that images keep, the entries that backups have
yet to apply, and the log kept for backups that are catching up. Under half its limit it asks for nothing. Above, it names a pace: the
room left, divided by the time that the work may still take. That time is a guess from the size, or as long as the work has already
taken, or half as long as it took the last time. Backups send their node's pace with each acknowledgement, and a primary keeps to the
slowest. A backlog counts only while it is being worked off, so a hung disk or peer holds nobody back for more than 2 s.

| Option | Verdict |
|---|---|
| Stop senders at the limit | Not built. The log is freed only when the last group that holds its oldest segment is saved, and with gigabytes of data that stop would outlast the callers' deadlines. |
| Credit for each byte saved, as a collector's pacer gives | Not built. It needs the size of an image before it is made, and gives no credit while a snapshot is synced or installed. |
| Windows in place of paces | Not built. A window that has shut needs a message to open it. |
| Answer `LATER` to calls over the pace | Only for those that would wait over half a second. The relay would send each large total again and again, through the thread that has to save. |
| Hold calls on the primary, small and large in lines of their own | Chosen. |
| Catch a backup up from the log on disk | Not built. A backup that is slower than the load would still never arrive. |

A node's pace is divided by the groups' total use over the heaviest group's use. So one hot map gets all of it, and sixteen busy groups a
sixteenth each.

Keeping a refill's log within memory is not enough: a backup that is slower than the load would stay half a limit behind for ever. So once
it has been behind for 3 s, the gap that it is allowed shrinks by a quarter of what it takes. The price is that one slow disk now sets the
pace of a heavy load, where the group used to run on two copies. Small calls seldom put a backup 4 MiB behind, and are not affected.

## Results

On a machine that others kept busy, with heaps of 1 GiB:

| Load | Before | After |
|---|---|---|
| 100 MiB of data, 70 s | Logs of 4 GB, and growing | The largest folder was 772 MiB. All 30,925 merges succeeded. |
| 250 MiB of data, a node down for 10 s | Never caught up | One snapshot of 192 MB in 1.7 s. Merges went on at about 400 a second, and no log passed 443 MiB. |

## Half an hour of each load

[Four soaks](measurements.md#the-soak) ran side by side, each on a virtual machine of its own, and all passed at the first full
attempt. They ran before primaries waited by count for large totals. Logs stayed under 443 MiB, and a wiped node was refilled as fast as a restarted one.

- **The allreduce passed by 1 ms.** Its median went from 81 ms in the eighth minute to 182 in the twenty-second, and back to 130. Heap and disk were
  level, and the time came down again with no fault to explain it, so we suspect the host. We did not record stolen time, so that is not shown.
- **The first attempt failed at the first restart, on all four.** The rig picks ports from 20000 up, and those machines give outgoing connections
  ports from 16384. One of the 6,000 workers took the dead node's port. `--port 9000` avoided it.

## What went wrong on the way

- **A floor of 500 KB/s for each group** let a slow backup's log reach 28 MB for a limit of 24 in `SteadyStateTest`. The floor is now in
  proportion to the limit, and the pace aims at seven eighths of it.
- **Only primaries were allowed to upload,** since only they follow a lag. But a group with no primary is refilled from its most advanced
  replica, and one seed in eight hung.
- **A dead backup counted as advancing** for 2 s, and had its log kept. Its closed link now ends that.
- **Time spent saving at leisure counted as waiting,** which by arithmetic would have hurried the saves in every cycle of `mix`. It no longer
  does, and the saves' share of the thread now rises evenly from 3% to 20%, so that they are done before the throttle has a say. The effect on
  `mix`'s tail was not measured.

## A relative

A group that had lost its majority with an entry in the log held the shared log's oldest segment for good, because no snapshot can cover an
entry that is not committed. Such entries are now written again at the log's end (`LeaderlessGroupTest`).

## What is left

The log can pass its limit by the calls under way, and by a 500th of the limit a second while saves advance but free nothing. Two copies of a
large group must fit a refilled node's heap, or it installs the snapshot from its file on the node thread.
