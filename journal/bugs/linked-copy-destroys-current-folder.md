# A start on a copy of hard links wrote over the current folder's log

**Found by** the independent test of the operator's tools.

**How it showed.** Nodes were started by mistake on old copies from `cp -al`, refused to serve, and were stopped. All three current folders were then damaged, and 33 of 80 increments were gone for good.

**Cause.** The copy freed a segment that the current folder still needed, and used its file again for the next. 0.3.0 passed only because it began no new segment at a clean stop.

**Fix.** A file that is about to be written over is first replaced if it has another link. `salvage` also takes a folder together with such a copy, where their shared lock gave a stack trace.

**Cost.** One `stat` for each new segment.

**Tests.** Two in `RealFilesTest`.
