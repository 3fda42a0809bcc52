# Files that change under a running node

## The problem

`cp -a old/. data/` on a running node keeps every inode, the lock file's time and, because the log is written ahead with
zeros, usually the log's size. Those were all that a sync checked. A node of one went on to acknowledge 1,272 calls into a
log that could no longer be read past its 128th.

## Options

| Option | Verdict |
|---|---|
| Compare each file's time of last status change | `chmod`, `chown` and `ln` change it too, and would stop a sound cluster. |
| Compare the time of modification, before each of our own writes and after each sync | Built. Our own write hides a stranger's, so the look before it is needed. |
| Read the last frame headers back after a sync | Built as well. Before Linux 6.13 a file's time moves only with the clock tick, so a busy log's time can miss a copy. Alone, it would miss damage in the middle. |
| Look at every file after each sync | The fallback. It costs a system call for each snapshot and segment. |
| Look at closed files once a second | Kept for what the kernel cannot see, but a second is thousands of calls. |
| The JDK's `WatchService` | It watches whole folders, so each write to the log wakes a thread, and it reports late. |
| inotify on the closed files, read without blocking after each sync | Built. One system call, and the notice is queued before the stranger's write returns. |

A write and its sync on tmpfs, beside 30 snapshots, took 6.3 to 6.6 µs of CPU before and 13.9 to 14.8 µs after, in three
alternating pairs of runs on a busy machine. A sync of a real disk takes about 300 µs.

## The file that is being written

That figure misled, because tmpfs has no inode to write. On Linux 6.13 and later, asking for a file's times makes its next
write take a fine-grained time, which dirties the inode, and the sync then has to write that too. So the open file is now
subscribed to as well. The notices are read before and after each of our writes, so any other notice of a write is a
stranger's. The times and the read-back are used only after a notice, once a second, or where there is no inotify. `statx`
for inode and size alone was the other candidate, but it cannot see a write that keeps the size, which is the case that
began all this.

A write and its sync now make 8 system calls, two of them for the mark, where they made 16. On ext4 on a busy machine, the
median for 300 bytes went from 495, 354 and 557 µs to 348, 311 and 420 µs in three alternating pairs.

## What is left

A write into the middle of the current segment is missed if it falls between our two looks around a write of our own, or in
the same clock tick as one. So is a write that puts the time back and spares the last two frames. The next start finds
either by the checksums.
