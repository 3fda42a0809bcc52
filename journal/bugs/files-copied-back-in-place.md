# File copies that were put back in place passed for the originals

**Found by** the independent test of files and the system.

**How it showed.** Copies of all three folders were put back with `rsync -a --delete`, and the machines rebooted. A counter that had
reached 10 gave 2, 3, 4, 5 and 6, and `status` said healthy.

**Cause.** A copy was known by the creation time of `lock`. That file never changes, so rsync left it alone.

**Fix.** Each segment's head records the creation times of its own file and of an empty `newest-N`, which is deleted when the next
segment starts. An older copy differs in its newest segment, so a tool that replaces files changes the first time. A tool that writes over
files keeps that one, but must bring back the second file if the node has rolled its log since, as it also does when it starts or is told to stop. The head also counts the
mismatches, so that a crash before the node has noted one does not hide it.

| Also weighed | Verdict |
|---|---|
| Only the segment's time, as suggested | Misses `rsync --inplace` and `cp`. |
| Only the empty file | Misses a copy of a running node, made within the present segment. |
| The time of the last change of status | A new owner or hard link changes it, as some volume drivers do at each mount. Every power cut would look like copies. |
| Treat a file system without creation times as a copy | Every power cut there would need an operator. Java gives the time of the last change instead, so a probe at the start finds such a system, and only `lock` is compared there. |

A copy of a running node that is written over the same files, within one segment and after a crash, leaves what a
[snapshot of the disk](two-disk-snapshots-after-reboot.md) leaves, and is not known. `DiskSnapshotStoriesTest.norAfterACrash` is expected to fail for that. Nor is a
copy known that 0.3.0 last ran on, beside its own `lock`.

**Cost.** One more sync of the folder for each segment of 32 MiB.

**Tests.** `RejoinStoriesTest.oldCopiesThatArePutBackOverEveryFolderServeNothing`, and on real files
`RealFilesTest.aCopyThatIsPutBackBesideTheOriginalLockIsToldFromTheOriginal`.

**Case.** `outside/files-copied-back-in-place`.
