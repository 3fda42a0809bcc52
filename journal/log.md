# The shared log

Every call waits for a sync, so its latency is a floor under round time. A round's merges also push hundreds of
megabytes a second through the same log, and one machine may run 48 nodes. All figures are from a shared 32-core VM
with ext4.

## How to lay out the file

A small C loop of `pwrite` and `fdatasync`. Medians in µs, lowest and highest of three alternating runs. Direct writes of
300 B were padded to 4 KiB.

| Write | Appending | `fallocate` | Written before | Direct, appending | Direct, written before |
|---|---|---|---|---|---|
| 300 B | 342-364 | 218-242 | 218-240 | 347-364 | 199-216 |
| 8 KiB | 413-488 | 388-412 | 183-251 | 311-481 | 181-218 |
| 64 KiB | 456-739 | 401-429 | 218-247 | 301-412 | 200-265 |
| 1 MiB | 1,183-5,241 | 850-1,075 | 572-679 | 700-993 | 822-864 |

What counts is that the blocks were written before. `fallocate` helps fully only while most writes stay inside a block
that is already written. Direct I/O gains about 20 µs on small writes and loses on large ones, and needs alignment, so
the log is buffered.

Filling whole segments with zeros would double the traffic, and cost 1.5 GiB at the start of 48 nodes. So the log gets
written blocks in two cheaper ways. Freed segments are recycled. A frame under 16 KiB that grows the file brings 256 KiB
of zeros with it. `StoreBenchmark`, from append to completion on the calling thread, three alternating runs, in µs:

| Entry | p50, plain appending | p50, zeros and recycling | p99, plain | p99, zeros and recycling |
|---|---|---|---|---|
| 300 B | 478-574 | 360-401 | 906-1,326 | 741-1,143 |
| 8 KiB | 521-564 | 322-338 | 835-986 | 1,023-1,258 |
| 64 KiB | 571-666 | 392-452 | 944-1,038 | 664-854 |

The price shows at 8 KiB: until there are segments to recycle, one commit in 32 carries the zeros.

## Starting large writes early

The drive was idle while a frame of megabytes was copied into the page cache, and the thread was idle during its sync. A loop of `pwrite`
in pieces of 256 KiB and `fdatasync`, on a busy machine; medians of four alternating runs, in ms:

| Frame | Buffered | With `sync_file_range` after each piece | Direct, in one write |
|---|---|---|---|
| 512 KiB, appending; written before | 2.3; 1.1 | 2.1; 1.5 | 2.1; 2.0 |
| 4 MiB, appending; written before | 8.9; 6.7 | 6.8; 4.2 | 8.3; 7.7 |

Direct writes took a third to a half of the CPU for 4 MiB, but were no sooner done, so the hint was built. `StoreBenchmark` then wrote 500 MB
in 782, 631 and 703 ms, against 1,982, 1,347 and 1,114 in alternating runs, beside another heavy writer.

The copies between a primary's entry and a backup's were left. In a round of 32 KiB doubles they were 13 of the node thread's 184 samples.

## A wrong guess

Streaming 500 MB in 300 B entries took 2.5 s, against 1 s in 64 KiB entries, and a profile put 61% of the Java samples in
reserving and growing buffer space. Sizing the buffer first (the commit "Size the frame buffer before filling it") gave
1.85-2.07 s against 1.89-2.10 s, so it was taken out. With the heap touched beforehand, both ranged from about 1 to 2 s.
The cause is not known. The slowest run still took 650,000 entries a second, and an entry is a whole batch of calls.

## Choices made by argument

- **A full checkpoint heads every segment.** Copying records forward only when their segment is freed would write less,
  but needs a home segment tracked for each. A 1 MB map in every 32 MiB is 3%.
- **A random salt per file** does three jobs. Stale frames in a recycled file fail it. A search for it finds frames beyond
  a broken one, which tells damage from a torn tail. And since each start begins a new segment that names the end of the
  last, a salt and an offset identify a whole history: a longer copy from another branch cannot satisfy the mark.
- **The mark is written, not mapped.** A kill can stop a copy into mapped memory halfway, but not one small write call.
- **An old copy is not called damage,** even when the mark shows it. Otherwise restoring a whole cluster from backups
  would leave no replica that may vouch for another.
- **A start writes the last frame again** before syncing it. After a failed sync, Linux may serve pages that it will never
  write.
- **No `FileChannel`.** An interrupt would close it for every group.

## A seal that mended a torn frame

Simulator seed 6314537 (at 177f4c8) made a healthy log look damaged with two power losses. The first tore a frame's header.
The next start dropped the frame, began a segment that named the end before it, and wrote an unsynced seal over it. A seal
starts with the same salt as any frame, so the part that survived the second power loss can make the frame whole. The old
segment then ended at byte 695 while the new one said 652, and the new one was set aside with all that it held.

The wrong guess was that a broken frame stays broken. The options:

- **Sync the seal.** The power can still fail between its write and its sync.
- **Erase the torn header and sync, before the next segment.** Sound, but it is one more write at a start, and does nothing
  for a damaged frame that later reads well again.
- **Read a segment only as far as the next head says** (chosen). That head is durable before the seal is written, so no
  bytes beyond the end matter, however they got there. It costs a second read of each head, and no change of format.

A segment that ends too early is damage, as before. One that runs on too far no longer is: the state is that of the newer
segment, and the mark still denies it the lineage if synced frames are left out.

Three of the four tests in `DroppedFrameTest` failed before the fix; the fourth guards the mark. One of them only cuts the
power twice, and first failed at its seed 7,669, which is why 400 random histories in `CrashTest` had missed it. With the
fix, seed 6314537 has the same trace up to the start that had found damage, and passes. So do the 90,000 seeds from
6,400,000, at 175a685.

## Do the tests bite?

Eight faults were put in, one at a time, and each failed between one and nine tests: no log sync; no directory sync for a
segment; none for a snapshot; no sync of the files found at the start; no rewrite of the last frame; no search for later
frames; no lineage check; and an off-by-one in which segment a group pins.
