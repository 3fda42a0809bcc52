# A late part of a forest began its run again

**Found by** the second independent test of the clients and connectors.

**How it showed.** The part made the dropped namespace again, and the next night's run was refused for differing from it.

**Cause.** `forest` created any bare name that it did not find.

**Fix.** A part refuses a name that has been dropped, as clients do. Nothing tells a late part from the first of the next night, so that
needs `muster namespace create` first. The script that found this uses the name again without that, and so still fails, at its last step.

**Cost.** Using a dropped name again takes one more command, as the changelog says.

**Test.** `ShellScriptsIT.aLatePartOfAForestDoesNotBeginItsRunAgain`.
