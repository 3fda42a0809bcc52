# Only an archive's first file was read

**Found by** the independent test of outside libraries and platforms (`field/zip-shard-keeps-only-first-file`).

**How it showed.** Of three CSV files in one zip, `fit` silently trained on the first.

**Cause.** fsspec's decompression takes the first entry.

**Fix.** An archive must hold one file, apart from folders and macOS's notes. The refusal says how to list each.

**Tests.** `test_an_archive_of_several_files_is_refused_and_its_files_can_be_listed` and `test_an_archives_folders_are_no_files`.
