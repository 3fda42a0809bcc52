# A restored copy of a run deleted the live original's files

**Found by** the independent tests of the operator's tools and of suspected losses (`keeper/restored-copy-deletes-originals-files`, `suspects/trial-restore-deletes-live-files`).

**How it showed.** Opening the copy, beside the original or on a trial cluster, deleted the original's shared values, and its calls failed with `FileNotFoundError`. `cancel()` on the copy deleted the original's forest.
By reading, an equal fit on the copy carried on in the original's folder and then cleared it, and a worker of the copy wrote its results there.

**Cause.** The maps `run/data` and `run/leftovers`, a forest's record and the calls' settings hold whole folders' names. A backup copies them, and everybody took them for the run's own.

**Fix.** The name of each of a run's folders has a mark, which is a digest of its namespace's token. That token has the cluster's random id, so a copy's mark differs wherever it is restored.
Every deletion of a listed file or folder, every write of a run's data and every opening of a forest's shelf first checks for that mark. A copy forgets the entries that name other folders, and begins its forests again.
A forest's temporary folder now has the mark too. The entries keep their form, so backups of 0.7.0 are read as before.

**Cost.** After a restore that replaces a lost cluster, nobody deletes the old run's files. A temporary folder that a driver of 0.7.0 left goes only when it is a week old.

**Test.** `test_a_copy_changes_no_file_of_the_original` in `test_restored_runs.py` serves, closes, cancels and fits on a copy.
