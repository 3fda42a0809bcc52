# `muster tasks` ran keys that were not UTF-8 together

**Found by** the independent test of sets of tasks.

**How it showed.** A program printed merges to two Latin-1 keys. The command exited with 0, and the map had one key.

**Cause.** The output was read with a decoder that replaces malformed bytes.

**Fix.** The decoder reports them, and the attempt fails as for any unreadable line.

**Cost.** None.

**Tests.** `CommandsIT.aTaskThatPrintsAnotherEncodingFails`.

**Case.** `sets/printed-keys-run-together`.
