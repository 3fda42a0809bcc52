# What the JVM printed went into a piped backup

**Found by** the independent test of upkeep: `echoes/piped-backup-takes-in-jvm-log`.

**How it showed.** With `-Xlog:gc` in `MUSTER_JAVA_OPTS`, `muster backup -` reported success, and its stream could not be restored.

**Cause.** The JVM, its agents and its thread dumps write to descriptor 1, and so did `backup` and `salvage`.

**Fix.** For those two commands with `-`, the launcher moves standard output to descriptor 0, which they do not read, and points descriptor 1 at standard error. Java can write to no higher descriptor,
and opening `/dev/fd/3` fails for a socket or another user's pipe.

**Test.** `StreamedBackupIT.whatTheJvmPrintsStaysOutOfTheStream`.
