# A backup to a symbolic link replaced the link

**Found by** the independent test of the system around a node.

**How it showed.** The command succeeded, and the other volume kept the old backup.

**Cause.** The finished file was renamed onto the given path, and a rename does not follow a link.

**Fix.** `backup` and `salvage` write beside the file behind the link. A link to nothing is refused, since its volume may not be mounted.

**Cost.** A backup to a link whose target does not exist yet is refused.

**Test.** `ShellScriptsIT.aBackupToALinkReplacesTheFileBehindIt`.

**Case.** `outside/backup-replaces-the-link`.
