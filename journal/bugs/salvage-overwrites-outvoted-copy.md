# Salvage could overwrite an outvoted copy

**Found by** reading, in a new independent test of the operator's tools.

**How it showed.** If the backup's name was forgotten, as in `muster salvage FOLDER/outvoted-... OTHER`, the kept replica was taken for the file to write.

**Cause.** The command refused to write into a folder only if that folder was among those that it read.

**Fix.** It refuses to write to a file with such a name.

**Test.** The salvage in `LocalClusterIT`.
